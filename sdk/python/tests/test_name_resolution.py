"""Names that resolve slowly, or to the wrong node."""

import asyncio
import socket
import threading

import pytest
from mock_node import MockNode

import qcommit

ADDRESS = "node.invalid:7400"


class SilentNode(MockNode):
    async def send_data(self, writer, data):
        pass


@pytest.fixture
def set_resolver(monkeypatch):
    """Takes a function that returns the mock nodes to which every name resolves."""
    get_address_info = socket.getaddrinfo

    def set_function(get_nodes):
        def resolve_name(host, port, type, flags):
            if flags & socket.AI_NUMERICHOST:
                return get_address_info(host, port, type=type, flags=flags)
            return [(socket.AF_INET, type, 0, "", node.server.sockets[0].getsockname()) for node in get_nodes()]

        monkeypatch.setattr(socket, "getaddrinfo", resolve_name)

    return set_function


@pytest.fixture
async def node():
    async with MockNode() as node:
        node.address = ADDRESS
        yield node


async def check_commit(client, node):
    result, _ = await asyncio.gather(client.commit("a", [b"1"]), node.answer_commit(version=3))
    assert result.version == 3


async def test_resolves_a_name_again_after_it_has_led_to_another_node(node, set_resolver):
    async with MockNode() as other_node, qcommit.AsyncClient(ADDRESS) as client:
        other_node.leader_address, stale_nodes = ADDRESS, iter([other_node] * 3)
        set_resolver(lambda: [next(stale_nodes, node)])
        await check_commit(client, node)
        assert (len(other_node.connections), other_node.requests.qsize()) == (3, 0)


async def test_tries_every_address_of_a_name(node, set_resolver):
    async with SilentNode() as silent_node, MockNode() as other_node, qcommit.AsyncClient(ADDRESS) as client:
        silent_node.address = other_node.leader_address = ADDRESS
        set_resolver(lambda: [silent_node, other_node, node])
        await check_commit(client, node)
        await silent_node.wait_until_disconnected()


@pytest.mark.parametrize("slow_lookup_index", [0, 1])
async def test_uses_a_lookup_that_outlasts_all_timeouts(node, set_resolver, monkeypatch, slow_lookup_index):
    is_released, lookup_indexes = threading.Event(), iter(range(100))

    def get_nodes():
        if next(lookup_indexes) >= slow_lookup_index:
            is_released.wait(60)
        return [node]

    set_resolver(get_nodes)
    async with qcommit.AsyncClient(ADDRESS) as client:
        with monkeypatch.context() as patch:
            timeout_names = ["qcommit._route_refresh._TIMEOUT", "qcommit._stream._HANDSHAKE_TIMEOUT"]
            patch.setattr(timeout_names[slow_lookup_index], 0.05)
            with pytest.raises(qcommit.UnavailableError):
                await client.stat("a", timeout=0.6)
        is_released.set()
        await check_commit(client, node)
    assert next(lookup_indexes) == 2


async def test_serves_requests_during_the_lookup_of_another_endpoint(set_resolver, monkeypatch):
    is_released = threading.Event()
    monkeypatch.setattr("random.shuffle", list.sort)
    async with MockNode() as node, qcommit.AsyncClient([ADDRESS, node.address]) as client:
        set_resolver(lambda: is_released.wait() and [])
        try:
            await check_commit(client, node)
            assert "qcommit-resolver" in [thread.name for thread in threading.enumerate()]
        finally:
            is_released.set()
