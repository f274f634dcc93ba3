"""Deleted messages must leave the WAL within the erase deadline, also a minute after a backlog has drained.

A store outage of 45 s grows the WAL, and the backlog drains completely. Just before the WAL starts to remove its
surplus segments, two minutes after its start, sessions are written and deleted.
--control leaves out the outage. The script takes about 3 minutes.
"""

import glob

from storage_cluster import *

ERASE_DEADLINE = 30


def run_scenario():
    with Cluster(3, ["--erase-deadline", f"{ERASE_DEADLINE}s"]) as cluster:
        cluster.start_cluster()

        def commit_message(session_id, size):
            message = os.urandom(size)
            cluster.require_api(
                0, "commit", session_id=session_id, encoding="base64", messages=encode_messages([message])
            )
            return message[:32]

        def list_wal_files(index):
            return glob.glob(cluster.get_data_directory(index) + "/wal/*")

        def count_wal_files():
            return [len(list_wal_files(index)) for index in range(3)]

        cluster.set_store_faults(down="--control" not in sys.argv)
        for index in range(5000):
            if time.monotonic() - cluster.start_time > 50:
                break
            commit_message(f"kept/{index}", 100_000)
            time.sleep(0.04)
        cluster.set_store_faults(down=False)
        cluster.require_api(0, "flush")
        cluster.log_event(f"the backlog has drained; WAL files: {count_wal_files()}")
        time.sleep(max(0, cluster.start_time + 116 - time.monotonic()))
        markers = [commit_message(f"deleted/{index % 50}", 100_000) for index in range(300)]
        for index in range(50):
            cluster.require_api(0, "delete", session_id=f"deleted/{index}")
        delete_time = time.monotonic()
        time.sleep(max(0, cluster.start_time + 123 - time.monotonic()))
        cluster.require_api(0, "flush")
        cluster.log_event(f"the deletes are flushed; WAL files: {count_wal_files()}")
        time.sleep(max(0, delete_time + ERASE_DEADLINE + 2 - time.monotonic()))
        contents = [[], [], []]
        for index in range(3):
            for path in list_wal_files(index):
                try:
                    with open(path, "rb") as file:
                        contents[index].append(file.read().strip(b"\0"))
                except FileNotFoundError:
                    pass
        problem_codes = [problem["code"] for problem in cluster.get_status().get("problems", [])]
        cluster.log_event(f"WAL files: {count_wal_files()}; status problems: {problem_codes}")
        found_counts = [
            sum(any(marker in content for content in files) for marker in markers[::3]) for files in contents
        ]
        return any(
            found_counts
        ), f"after the erase deadline, the WALs hold {found_counts} of {len(markers[::3])} sampled deleted messages"


run_script(run_scenario)
