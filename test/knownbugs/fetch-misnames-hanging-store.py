"""The store stops answering, and a TypeScript client reads a flushed session over fetch.
--control uses the framed protocol."""

from harness.cluster import Cluster
from harness.scenario import start_program
from harness.store import Store
from harness.workspace import IS_CONTROL, run_script

SOURCE = """
const client = await qcommit.QcommitClient.connect({ endpoints: [args[0]] });
console.log(await client.read("chat/1").then(() => "success", (error) => error.name));
"""


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0)
    cluster = Cluster(workspace, "node", store.get_url("data"), ["--disk-cache", "0"])
    cluster.initialize_nodes("--partitions", "1")
    cluster.commit_messages("chat/1", ["hello"])
    cluster.run_command("flush")
    # The restart empties the memory caches.
    cluster.kill_nodes()
    for node in cluster.nodes:
        node.start_process()
    cluster.wait_until_ready()
    store.set_faults(hang_rate=1)
    endpoint = cluster.nodes[0].address if IS_CONTROL else f"http://127.0.0.1:{cluster.nodes[0].http_port}"
    result = start_program(workspace, "typescript", SOURCE, endpoint).stdout.readline().strip()
    if result == "UnavailableError":
        return "the read gets UnavailableError; expected StoreUnavailableError"
    assert result == "StoreUnavailableError", result


run_script(run_scenario)
