"""A backlog must drain after a store outage, however many elections a voter with a full disk has taken part in.

Another file fills the disk of node 0 (a tmpfs in a private mount namespace) in a store outage. The others restart
until its votes have used its WAL's reserve. Node 2 then crashes. --control leaves out the restarts.
"""

from storage_cluster import *


def run_scenario():
    with Cluster() as cluster:
        cluster.mount_disk(0, 48)
        cluster.start_cluster()
        cluster.set_store_faults(down=True)
        cluster.keep_disk_full(0)
        for index in range(300):
            messages = encode_messages([os.urandom(100_000)])
            cluster.call_api(1, "commit", 0.5, session_id=f"s{index}", encoding="base64", messages=messages)
        restart_count, max_restart_count = 0, 0 if "--control" in sys.argv else 100
        while restart_count < max_restart_count and "reserve are full" not in cluster.read_log(0):
            index = 1 + restart_count % 2
            cluster.stop_node(index)
            cluster.start_node(index)
            time.sleep(1)
            restart_count += 1
        cluster.stop_node(2)
        cluster.set_store_faults(down=False)
        is_flushed = bool(wait_until(lambda: cluster.call_api(1, "flush", 20)[0] == 200, 60))
        return not is_flushed, f"flush finished after {restart_count} restarts: {is_flushed}"


enter_mount_namespace()
run_script(run_scenario)
