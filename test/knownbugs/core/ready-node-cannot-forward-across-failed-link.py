"""HTTP requests must work on a ready node while every partition has a leader and all of its replicas.

The link between two nodes without a common group fails. Both reach all other nodes. --control leaves the link intact.
"""

import concurrent.futures
import itertools

from fault_cluster import *

NODE_COUNT = 9
SESSION_IDS = [f"chat/{index}" for index in range(100)]


def run_scenario():
    with FaultCluster(NODE_COUNT, zone_count=3) as cluster, concurrent.futures.ThreadPoolExecutor(100) as pool:
        cluster.start_cluster()
        time.sleep(5)
        status = cluster.get_status()
        groups = [set(map(cluster.get_node_index, partition["addresses"])) for partition in status["partitions"]]
        candidates = set(range(NODE_COUNT)) - set(map(cluster.get_node_index, status["controller"]["addresses"]))
        first, second = next(
            pair
            for pair in itertools.combinations(sorted(candidates), 2)
            if not any(set(pair) <= group for group in groups)
        )
        cluster.set_failed_links([] if IS_CONTROL else list_links([first], [second]))
        deadline = time.monotonic() + 70
        while time.monotonic() < deadline:
            responses = list(
                pool.map(
                    lambda session_id: cluster.call_api(first, "commit", session_id=session_id, messages=[1]),
                    SESSION_IDS,
                )
            )
            errors = [response["error"] for status, response in responses if status != 200]
            cluster.log_event(f"{len(errors)} commits failed", errors[:1])
            time.sleep(2)
        is_ready = cluster.is_ready(first)
        return (
            bool(errors) and is_ready,
            f"after 70 s, {len(errors)} of 100 commits through the node fail; is_ready {is_ready}; problems: {cluster.get_problem_codes()}",
        )


run_script(run_scenario)
