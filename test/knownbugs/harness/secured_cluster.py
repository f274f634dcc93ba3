"""A cluster with TLS and tokens, whose first nodes share an adjustable wall clock."""

import email.utils
import http.client
import json
import ssl
import time

from harness.clock import Clock
from harness.cluster import Node
from harness.scenario import SMALL_CACHES
from harness.store import Store
from harness.workspace import BINARY, wait_until


class SecuredCluster:
    def __init__(self, workspace, adjustable_node_count=1):
        self.workspace, self.directory = workspace, workspace.get_path("credentials")
        workspace.run_command("credentials", "--credentials-dir", self.directory)
        self.token = self.add_token("application")
        self.context = ssl.create_default_context(cafile=self.directory + "/ca.crt")
        self.clock, url = Clock(workspace), Store(workspace, failure_rate=0).get_url("cluster")
        flags = [*SMALL_CACHES, "--credentials-dir", self.directory]
        commands = [self.clock.command if index < adjustable_node_count else (BINARY,) for index in range(3)]
        self.nodes = [Node(workspace, f"node-{index}", url, flags, command) for index, command in enumerate(commands)]
        for node in self.nodes:
            wait_until(lambda: self.send_request(node, "/healthz"), 60, f"start of {node.name}")
        credentials = ["--tls-ca", self.directory + "/ca.crt", "--token-file", self.directory + "/admin.token"]
        endpoints = ",".join(node.address for node in self.nodes)
        workspace.run_command("init", "--partitions", "3", "--endpoints", endpoints, *credentials)
        for node in self.nodes:
            wait_until(lambda: self.send_request(node, "/readyz").status == 200, 90, f"readiness of {node.name}")

    def add_token(self, name, *flags):
        arguments = ["add-token", name, "--credentials-dir", self.directory, "--role", "read-write", *flags]
        return self.workspace.run_command("credentials", *arguments).stdout.strip()

    def send_request(self, node, path, request=None, token=None):
        """request selects a POST, with token or else self.token."""
        connection = http.client.HTTPSConnection("127.0.0.1", node.http_port, timeout=30, context=self.context)
        if request:
            headers = {"Content-Type": "application/json", "Authorization": f"Bearer {token or self.token}"}
            connection.request("POST", path, json.dumps(request), headers)
        else:
            connection.request("GET", path)
        return connection.getresponse()

    def call_api(self, node, operation, token=None, **request):
        return json.load(self.send_request(node, "/v1/" + operation, request, token))

    def set_offset(self, offset_seconds):
        def measure_offset():
            date = self.send_request(self.nodes[0], "/readyz").getheader("Date")
            return email.utils.parsedate_to_datetime(date).timestamp() - time.time()

        self.clock.write_offset(offset_seconds)
        wait_until(lambda: abs(measure_offset() - offset_seconds) < 3, 20, f"clock offset of {offset_seconds} s")
        time.sleep(1.5)
