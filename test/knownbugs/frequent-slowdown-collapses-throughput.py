"""The store answers half of the calls with 503 SlowDown, at any rate. Cold reads must keep their rate, at twice the
calls. --control answers the same share with 500 InternalError."""

import concurrent.futures
import os
import random
import time

from harness.cluster import Cluster
from harness.store import Store, StoreProxy
from harness.workspace import IS_CONTROL, log_event, run_script

THROTTLED_SHARE = 0.5
READ_RATE = 100
READ_COUNT = 2000
STORE_ERROR = (500, "InternalError") if IS_CONTROL else (503, "SlowDown")


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0, slow_rate=0)
    proxy = StoreProxy(store)
    cluster = Cluster(workspace, "node", store.get_url("cluster", proxy.port), ["--disk-cache", "0"])
    cluster.initialize_nodes("--partitions", "6")

    def create_session(index):
        cluster.commit_messages(f"chat/{index}", [os.urandom(300).hex()])

    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        list(pool.map(create_session, range(READ_COUNT)))
    cluster.run_command("flush")
    time.sleep(2)
    cluster.kill_nodes()  # The restart empties the memory caches.
    for node in cluster.nodes:
        node.start_process()
    cluster.wait_until_ready()
    proxy.get_error = lambda method, path: STORE_ERROR if random.random() < THROTTLED_SHARE else None
    start_time = time.monotonic()

    def is_read_in_time(index):
        due_time = start_time + index / READ_RATE
        time.sleep(max(0, due_time - time.monotonic()))
        if time.monotonic() > due_time + 5:
            return False
        response = cluster.call_api("read", session_id=f"chat/{index}")
        return "error" not in response and time.monotonic() < due_time + 5

    with concurrent.futures.ThreadPoolExecutor(200) as pool:
        late_count = READ_COUNT - sum(pool.map(is_read_in_time, range(READ_COUNT)))
    summary = f"{late_count} of {READ_COUNT} reads have failed or taken over 5 s"
    log_event(summary)
    if late_count > READ_COUNT / 10:
        return summary


run_script(run_scenario)
