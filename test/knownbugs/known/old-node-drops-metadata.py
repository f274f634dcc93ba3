"""During a rolling upgrade, a node of 51fb73e (QCOMMIT_OLD_BINARY) acknowledges a unary gRPC commit without
storing its metadata. --control calls an upgraded node. Run it with sdk/python/.venv/bin/python."""

import os
import signal
import sys

from harness import BINARY, IS_CONTROL, Cluster, Store, log_event, run_script

sys.path.insert(0, "sdk/python/src")


def call_unary(node, name_prefix, **fields):
    """Calls the last method of the current schema whose name starts with name_prefix. Returns None if it is refused."""
    import grpc
    from google.protobuf.message_factory import GetMessageClass
    from qcommit.v1 import sessions_pb2

    service = sessions_pb2.DESCRIPTOR.services_by_name["Sessions"]
    method = [method for method in service.methods if method.name.startswith(name_prefix)][-1]
    with grpc.insecure_channel(node.address, [("grpc.enable_http_proxy", 0)]) as channel:
        request = GetMessageClass(method.input_type)(**fields).SerializeToString()
        try:
            response = channel.unary_unary(f"/{service.full_name}/{method.name}")(request, timeout=10)
        except grpc.RpcError as error:
            log_event(method.name, error.code(), error.details())
            assert error.code() in (grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.UNIMPLEMENTED)
            return None
    return GetMessageClass(method.output_type).FromString(response)


def run_scenario(workspace):
    cluster = Cluster(workspace, "node", Store(workspace).get_url("cluster"), binary=os.environ["QCOMMIT_OLD_BINARY"])
    cluster.initialize_nodes("--partitions", "1")

    def upgrade_node(node):
        node.stop_process(signal.SIGTERM)
        node.binary = BINARY
        node.start_process()
        cluster.wait_until_ready()

    for session_id in ("list/a", "list/b"):
        cluster.commit_messages(session_id, ["message"])
    for node in cluster.nodes[:2]:
        upgrade_node(node)
    node = cluster.nodes[0 if IS_CONTROL else 2]
    committed = call_unary(node, "Commit", session_id="chat/1", messages=[b'"hello"'], metadata=b'{"title":"Oslo"}')
    listed = call_unary(node, "List", prefix="list/", order=1)
    listed_ids = listed and [session.session_id for session in listed.sessions]
    upgrade_node(cluster.nodes[2])
    cluster.read_messages("chat/1")
    head = cluster.run_command("stat", "chat/1", "--json", check=False)
    log_event("stat:", head.stdout, head.stderr)
    assert committed is None or head.returncode == 0
    if committed is not None and "Oslo" not in head.stdout:
        return f"version {committed.version} was acknowledged without its metadata; the list by recency is {listed_ids}"
    if listed_ids == ["list/a", "list/b"]:
        return f"the list by recency is {listed_ids}"


run_script(run_scenario)
