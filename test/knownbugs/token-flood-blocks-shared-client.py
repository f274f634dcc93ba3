"""One with_token view of a Python client keeps 30,000 reads in flight. The lists of another view wait behind them in
the shared connections, and time out. --control sends the reads through a second client."""

import asyncio

import qcommit

from harness.cluster import Node
from harness.store import Store
from harness.workspace import IS_CONTROL, run_script, wait_until

FLOOD_CALL_COUNT, LIST_COUNT, LIST_TIMEOUT = 30_000, 10, 5


async def count_failed_lists(create_client):
    client = create_client()
    flood_client = create_client() if IS_CONTROL else client
    flood = flood_client.with_token((await client.issue_token("flood", "read-write", "flood/")).token)
    quiet = client.with_token((await client.issue_token("quiet", "read-write", "quiet/")).token)
    await asyncio.gather(*(flood.commit(f"flood/{index}", [bytes(2000)]) for index in range(100)))
    await quiet.list("quiet/")

    async def repeat_read(index):
        while True:
            try:
                await flood.read(f"flood/{index % 100}")
            except qcommit.QCommitError:
                await asyncio.sleep(0.2)

    tasks = [asyncio.create_task(repeat_read(index)) for index in range(FLOOD_CALL_COUNT)]
    await asyncio.sleep(0)  # Every task sends its first request before the pause starts.
    await asyncio.sleep(3)
    lists = [quiet.list("quiet/", timeout=LIST_TIMEOUT) for _ in range(LIST_COUNT)]
    results = await asyncio.gather(*lists, return_exceptions=True)
    assert not any(task.done() for task in tasks), "a task of the flood has ended"
    return sum(isinstance(result, qcommit.UnavailableError) for result in results)


def run_scenario(workspace):
    directory = workspace.get_path("credentials")
    workspace.run_command("credentials", "--credentials-dir", directory)
    ca_path, token_path = f"{directory}/ca.crt", f"{directory}/admin.token"
    store_url = Store(workspace, failure_rate=0).get_url("cluster")
    nodes = [Node(workspace, f"node-{index}", store_url, ["--credentials-dir", directory]) for index in range(3)]
    endpoints = ",".join(node.address for node in nodes)
    flags = ["--endpoints", endpoints, "--tls-ca", ca_path, "--token-file", token_path]
    wait_until(lambda: workspace.run_command("init", *flags, check=False).returncode == 0, 90, "success of init")
    with open(token_path) as token_file:
        token = token_file.read()

    def create_client():
        return qcommit.AsyncClient(endpoints, token=token, tls=qcommit.TLSConfig(ca_file=ca_path), timeout=60)

    failure_count = asyncio.run(count_failed_lists(create_client))
    return f"{failure_count} of {LIST_COUNT} lists of the other token failed" if failure_count else None


run_script(run_scenario)
