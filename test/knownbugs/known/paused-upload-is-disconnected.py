"""A client sends 40 large commits, and pauses for 4 s in each of the first 20. The node closes those connections
although the requests that wait for their memory have minutes left. --control omits the pauses."""

import http.client
import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, Store, run_script, send_request

COMMIT_COUNT, PAUSE_COUNT = 40, 20


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0)
    cluster = Cluster(workspace, "node", store.get_url("cluster"))
    cluster.initialize_nodes("--partitions", "1")
    port = cluster.get_nodes_by_role()[0].http_port
    body = json.dumps({"session_id": "large", "messages": ["a" * 16_000_000]}).encode()
    headers = {"Content-Type": "application/json", "Content-Length": len(body), "Qcommit-Timeout-Ms": 300_000}
    upload_numbers = itertools.count()

    def generate_chunks():
        yield body[:-100]  # This exceeds the socket buffers, so the node has admitted the request.
        if next(upload_numbers) < PAUSE_COUNT and not IS_CONTROL:
            time.sleep(4)
        yield body[-100:]

    def send_commit(_):
        try:
            return send_request(port, "POST", "/v1/commit", generate_chunks(), headers, timeout=300)[0]
        except (ConnectionError, http.client.HTTPException):
            return None

    with ThreadPoolExecutor(COMMIT_COUNT) as executor:
        closed_count = list(executor.map(send_commit, range(COMMIT_COUNT))).count(None)
    return f"the node closed {closed_count} connections" if closed_count else None


run_script(run_scenario)
