"""After all fast clocks are corrected, a new commit ID in the SDKs' format must be accepted.

All clocks are 40 s ahead for 60 s, so the corrected time repeats that of expired IDs. --control is 30 days ahead instead.
"""

from clock_cluster import *

OFFSET = 30 * DAY if IS_CONTROL else 40


def send_commit(cluster, offset):
    commit_id = f"qc1-{int((time.time() + offset) * 1e6):014x}-{os.urandom(8).hex()}"
    return cluster.call_api(0, "commit", session_id="chat/1", messages=[1], commit_id=commit_id)


def run_scenario():
    with ClockCluster(3, ["--dedup-window", "5s", "--flush-interval", "1s"]) as cluster:
        cluster.enable_clock_offsets(0, 1, 2)
        cluster.start_cluster()
        send_commit(cluster, 0)
        cluster.set_clock_offset([0, 1, 2], OFFSET)
        for _ in range(60):
            send_commit(cluster, OFFSET)
            time.sleep(1)
        cluster.set_clock_offset([0, 1, 2], 0)
        time.sleep(2)
        status, response = send_commit(cluster, 0)
        return status != 200, f"with correct clocks, a new generated ID gets {response}"


run_script(run_scenario)
