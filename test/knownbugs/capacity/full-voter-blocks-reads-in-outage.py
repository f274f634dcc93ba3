"""Unflushed sessions must stay readable through a failover in a store outage, even if one voter has a full disk.

The backlog outgrows the disk of node 0 (a tmpfs in a private mount namespace). Node 2 then crashes.
--control gives node 0 a disk that holds the whole backlog.
"""

import concurrent.futures

from store_proxy import *


def run_scenario():
    with Cluster() as cluster:
        cluster.mount_disk(0, 512 if IS_CONTROL else 48)
        cluster.start_cluster()
        cluster.set_store_faults(down=True)
        acknowledged = {}

        def commit_session(index):
            messages = encode_messages([os.urandom(100_000)])
            if (
                cluster.call_api(1, "commit", 0.3, session_id=f"s{index}", encoding="base64", messages=messages)[0]
                == 200
            ):
                acknowledged[f"s{index}"] = messages
            time.sleep(0.05)

        def is_readable(session_id):
            return (
                cluster.call_api(1, "read", 10, session_id=session_id, encoding="base64")[1].get("messages")
                == acknowledged[session_id]
            )

        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(commit_session, range(1100)))
        time.sleep(20)
        cluster.stop_node(2)
        time.sleep(30)
        sample = list(acknowledged)[::20]
        with concurrent.futures.ThreadPoolExecutor(len(sample)) as pool:
            readable_count = sum(pool.map(is_readable, sample))
        print(cluster.run_command("status").stdout)
        return readable_count < len(sample), (
            f"30 s after the crash, {readable_count} of {len(sample)} unflushed sessions are readable; "
            f"{cluster.read_log(1).count('skips the backlog')} partial snapshots"
        )


enter_mount_namespace()
run_script(run_scenario)
