"""Nodes as separate processes."""

import base64
import http.client
import http.server
import json
import os
import random
import shutil
import signal
import threading
import time

from harness.workspace import BINARY, allocate_port, send_request, wait_until


class Node:
    def __init__(self, workspace, name, store_url, flags, command=(BINARY,)):
        self.command = command
        self.workspace, self.name, self.store_url, self.flags = workspace, name, store_url, list(flags)
        self.address, self.http_port = f"127.0.0.1:{allocate_port()}", allocate_port()
        self.data_directory = workspace.get_path(name)
        self.start_process()

    def start_process(self):
        self.process = self.workspace.start_process(
            self.name,
            "node",
            "--data-dir",
            self.data_directory,
            "--store",
            self.store_url,
            "--listen",
            self.address,
            "--http-listen",
            f"127.0.0.1:{self.http_port}",
            "--allow-tmpfs",
            *self.flags,
            command=self.command,
        )

    def stop_process(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        self.process.wait(60)

    def is_ready(self):
        return send_request(self.http_port, "GET", "/readyz", timeout=5)[0] == 200


class Cluster:
    def __init__(self, workspace, name, store_url, flags=(), command=(BINARY,)):
        """store_url is one URL, or a list with one URL per node."""
        self.workspace, self.name, self.store_url, self.flags = workspace, name, store_url, list(flags)
        urls = store_url if isinstance(store_url, list) else [store_url] * 3
        self.nodes = [Node(workspace, f"{name}-{index}", url, flags, command) for index, url in enumerate(urls)]
        for node in self.nodes:
            node.flags += ["--join", self.get_endpoints()]
        self.connections = threading.local()
        for node in self.nodes:
            wait_until(lambda: send_request(node.http_port, "GET", "/readyz"), 60, f"start of {node.name}")

    def get_endpoints(self):
        return ",".join(node.address for node in self.nodes if node.process.poll() is None)

    def run_command(self, *arguments, **options):
        return self.workspace.run_command(*arguments, "--endpoints", self.get_endpoints(), **options)

    def initialize_nodes(self, *flags):
        result = self.run_command("init", *flags)
        self.wait_until_ready()
        return result

    def wait_until_ready(self):
        for node in self.nodes:
            if node.process.poll() is None:
                wait_until(node.is_ready, 90, f"readiness of {node.name}")

    def get_status(self):
        return json.loads(
            wait_until(
                lambda: self.run_command("status", "--json", "--all", check=False).stdout, 30, "output of status"
            )
        )

    def get_problem_codes(self):
        return sorted({problem["code"] for problem in self.get_status().get("problems", [])})

    def get_nodes_by_role(self):
        """Returns the leader of the first partition, and then the other nodes."""
        address = self.get_status()["partitions"][0]["leader_address"]
        return sorted(self.nodes, key=lambda node: node.address != address)

    def kill_nodes(self):
        self.connections = threading.local()
        for node in self.nodes:
            node.process.kill()
        for node in self.nodes:
            node.process.wait()

    def snapshot_disks(self):
        """Returns a crash-consistent copy of each data directory."""
        for node in self.nodes:
            node.process.send_signal(signal.SIGSTOP)
            os.waitpid(node.process.pid, os.WUNTRACED)
        directories = [shutil.copytree(node.data_directory, node.data_directory + "-snapshot") for node in self.nodes]
        for node in self.nodes:
            node.process.send_signal(signal.SIGCONT)
        return directories

    def call_api(self, operation, **request):
        """Returns the JSON response, which has the key "error" after a failure."""
        node = random.choice([node for node in self.nodes if node.process.poll() is None] or self.nodes)
        connections = self.connections.__dict__
        connection = connections.pop(node.name, None) or http.client.HTTPConnection("127.0.0.1", node.http_port, 30)
        try:
            connection.request("POST", "/v1/" + operation, json.dumps(request), {"Content-Type": "application/json"})
            response = json.loads(connection.getresponse().read())
        except (OSError, http.client.HTTPException, ValueError) as error:
            connection.close()
            return {"error": {"code": "outcome_unknown", "message": repr(error)}}
        connections[node.name] = connection
        return response

    def commit_messages(self, session_id, messages, **fields):
        fields.setdefault("commit_id", generate_commit_id())
        for _ in range(50):
            response = self.call_api("commit", session_id=session_id, messages=messages, **fields)
            if "error" not in response:
                return response
            time.sleep(0.2)
        raise RuntimeError(f"commit to {session_id}: {response}")

    def read_messages(self, session_id, timeout=20):
        """Returns the messages of the first page, or an error code. It retries transient errors until timeout."""
        deadline = time.monotonic() + timeout
        while True:
            response = self.call_api("read", session_id=session_id)
            code = response.get("error", {}).get("code")
            if code in (None, "not_found", "data_loss") or time.monotonic() > deadline:
                return code or response["messages"]
            time.sleep(0.2)


def generate_commit_id(offset_seconds=0):
    return f"qc1-{int((time.time() + offset_seconds) * 1e6):014x}-{random.getrandbits(64):x}"


def encode_base64(content):
    return base64.b64encode(content).decode()


def call_node(node, operation, timeout_ms=5000, **request):
    """Returns the JSON response of one node, which has the key "error" after a failure."""
    headers = {"Content-Type": "application/json", "Qcommit-Timeout-Ms": str(timeout_ms)}
    try:
        return json.loads(send_request(node.http_port, "POST", "/v1/" + operation, json.dumps(request), headers)[1])
    except (OSError, http.client.HTTPException) as error:
        return {"error": {"code": "outcome_unknown", "message": repr(error)}}
