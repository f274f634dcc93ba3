"""Nodes behind TCP proxies that drop the traffic between different network segments. It needs Linux's /proc."""

import os
import socket
import threading

from harness.cluster import Node
from harness.workspace import allocate_port


def find_socket_owner(local_port, remote_port):
    """Returns the node whose process has the loopback connection from local_port to remote_port, or None."""
    with open("/proc/net/tcp") as table:
        rows = [line.split() for line in table]
    links = {
        f"socket:[{row[9]}]"
        for row in rows[1:]
        if row[1].endswith(f":{local_port:04X}") and row[2].endswith(f":{remote_port:04X}")
    }
    for node in ProxiedNode.instances:
        directory = f"/proc/{node.process.pid}/fd"
        for name in os.listdir(directory) if node.process.poll() is None else ():
            try:
                if os.readlink(os.path.join(directory, name)) in links:
                    return node
            except OSError:
                pass
    return None


class ClonedNode(Node):
    """Runs on data_directory and advertises the address of original, whose proxy routes to it within segment."""

    def __init__(self, original, data_directory, segment):
        self.segment = segment
        super().__init__(original.workspace, os.path.basename(data_directory), original.store_url, original.flags)
        original.clones_by_segment[segment] = self
        ProxiedNode.instances.append(self)


class ProxiedNode(Node):
    instances = []

    def __init__(self, workspace, name, store_url, flags=(), segment=0):
        self.segment, self.proxy_port = segment, allocate_port()
        self.clones_by_segment = {}
        self.advertised_address = f"127.0.0.1:{self.proxy_port}"
        self.listener = socket.create_server(("127.0.0.1", self.proxy_port))
        super().__init__(workspace, name, store_url, [*flags, "--advertise", self.advertised_address])
        self.instances.append(self)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        for _ in range(100_000):
            threading.Thread(target=self.handle_connection, args=self.listener.accept(), daemon=True).start()

    def handle_connection(self, client, client_address):
        try:
            owner = find_socket_owner(client_address[1], self.proxy_port)
            target = self.clones_by_segment.get(owner.segment, self) if owner else self
            server = socket.create_connection(("127.0.0.1", int(target.address.split(":")[1])))
        except OSError:
            client.close()
            return
        for connection in (client, server):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=self.copy_data, args=(server, client, owner, target), daemon=True).start()
        self.copy_data(client, server, owner, target)

    def copy_data(self, source, destination, owner, target):
        has_dropped_data = False
        try:
            while data := source.recv(1 << 16):
                if owner and owner.segment != target.segment:
                    has_dropped_data = True
                elif has_dropped_data:
                    break
                else:
                    destination.sendall(data)
        except OSError:
            pass
        for connection in (source, destination):
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
