"""A node of 0.4.0 (b9f5e58) runs beside a finalized cluster without credentials. It forwards a fenced writer's unary
gRPC Commit without the epoch. --control calls CommitV3 instead."""

import os
import subprocess
import time

from qcommit.v1 import sessions_pb2 as pb

from harness.cluster import Cluster, Node
from harness.store import Store
from harness.workspace import IS_CONTROL, log_event, run_script

UNARY_CALL_SOURCE = """
    const [address, method, hex] = process.argv.slice(1), body = Buffer.from(hex, "hex"), header = Buffer.alloc(5);
    header.writeUInt32BE(body.length, 1);
    const session = require("node:http2").connect("http://" + address);
    const stream = session.request({ ":method": "POST", ":path": "/qcommit.v1.Sessions/" + method,
      "content-type": "application/grpc", te: "trailers", "grpc-timeout": "8S" });
    const printStatus = (headers) => "grpc-status" in headers && console.log(headers["grpc-status"]);
    stream.on("response", printStatus).on("trailers", printStatus).on("close", () => session.close()).resume();
    stream.end(Buffer.concat([header, body]));
"""


def call_commit(node, **fields):
    """Returns whether a unary gRPC call has the status OK."""
    method = "CommitV3" if IS_CONTROL else "Commit"
    request = pb.CommitRequest(**fields).SerializeToString().hex()
    output = subprocess.check_output(
        ["node", "-e", UNARY_CALL_SOURCE, node.address, method, request], text=True, timeout=30
    )
    log_event(f"gRPC status from {node.name}: {output.strip()}")
    return output.split()[0] == "0"


def run_scenario(workspace):
    url = Store(workspace, failure_rate=0).get_url("cluster")
    cluster = Cluster(workspace, "node", url)
    cluster.initialize_nodes("--partitions", "1")
    old_epoch = cluster.commit_messages("chat/1", ["question"], acquire_writer=True)["writer_epoch"]
    cluster.commit_messages("chat/1", ["new"], acquire_writer=True)
    old_node = Node(workspace, "old", url, ["--join", cluster.get_endpoints()], (os.environ["QCOMMIT_OLD_BINARY"],))
    time.sleep(8)
    fields = {"messages": [b'"fenced"'], "truncate_from": 1, "writer_epoch": old_epoch, "sequence": 1}
    is_acknowledged = call_commit(old_node, session_id="chat/1", **fields)
    if (messages := cluster.read_messages("chat/1")) != ["question", "new"]:
        return f"a fenced writer's commit was applied (acknowledged: {is_acknowledged}); the session has {messages}"


run_script(run_scenario)
