"""With a working store, two connected replicas must drain the backlog after a crash under load, even if one is full.

The store has no fault. A growing file keeps the disk of node 0 (a tmpfs in a private mount namespace) full.
Node 2 becomes silent while 100 clients commit 100 KB each, and is killed 4 s later.
--control stops the clients before the crash.
"""

import concurrent.futures
import itertools

from store_proxy import *

CLIENT_COUNT, MESSAGE_SIZE, COMMIT_COUNT = 100, 100_000, 800


def run_scenario():
    with Cluster() as cluster:
        cluster.mount_disk(0, 48)
        cluster.start_cluster()
        cluster.keep_disk_full(0)
        acknowledged, stop_event, indexes = {}, threading.Event(), itertools.count()

        def commit_sessions():
            while not stop_event.is_set():
                session_id, messages = f"s{next(indexes)}", encode_messages([os.urandom(MESSAGE_SIZE)])
                if (
                    cluster.call_api(1, "commit", 2, session_id=session_id, encoding="base64", messages=messages)[0]
                    == 200
                ):
                    acknowledged[session_id] = messages

        threads = [threading.Thread(target=commit_sessions, daemon=True) for _ in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        wait_until(lambda: len(acknowledged) >= COMMIT_COUNT, 90, f"{COMMIT_COUNT} commits")
        if not IS_CONTROL:
            cluster.nodes[2].send_signal(signal.SIGSTOP)  # A machine without power closes no connection.
            time.sleep(2)
        stop_event.set()
        for thread in threads:
            thread.join()
        time.sleep(2)
        cluster.stop_node(2)
        is_flushed = bool(wait_until(lambda: cluster.call_api(1, "flush", 20)[0] == 200, 60))

        def is_readable(session_id):
            return (
                cluster.call_api(1, "read", 5, session_id=session_id, encoding="base64")[1].get("messages")
                == acknowledged[session_id]
            )

        sample = list(acknowledged)[::20]
        with concurrent.futures.ThreadPoolExecutor(len(sample)) as pool:
            readable_count = sum(pool.map(is_readable, sample))
        exported_lines = cluster.run_command("export").stdout.splitlines()
        exported_count = sum(json.loads(line)["session_id"] in acknowledged for line in exported_lines)
        result = cluster.run_command("status")
        print(result.stdout, result.stderr)
        return (
            readable_count < len(sample) or exported_count < len(acknowledged),
            f"flush finished: {is_flushed}; {readable_count} of {len(sample)} sessions are readable; "
            f"the bucket has {exported_count} of {len(acknowledged)} acknowledged commits; "
            f"{cluster.read_log(1).count('skips the backlog')} partial snapshots",
        )


enter_mount_namespace()
run_script(run_scenario)
