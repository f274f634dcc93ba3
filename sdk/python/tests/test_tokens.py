import asyncio

import pytest
from conftest import run_cluster
from mock_node import MockNode

import qcommit
from qcommit.v1 import sessions_pb2 as pb


@pytest.fixture(scope="module")
def options(tmp_path_factory):
    """Yield the client options for a secured cluster, with the admin token."""
    directory = tmp_path_factory.mktemp("tokens")
    credentials = directory / "cluster" / "credentials"
    with run_cluster(directory, dev_flags=["--secure"]) as nodes:
        yield {
            "endpoints": [node["grpc_address"] for node in nodes],
            "token": (credentials / "admin.token").read_text(),
            "tls": qcommit.TLSConfig(credentials / "ca.crt"),
        }


def test_token_is_issued_listed_and_revoked(options):
    with qcommit.Client(**options) as admin:
        issued = admin.issue_token("a", "read-write", "a/", ttl=3600)
        assert issued.token not in repr(issued)
        assert qcommit.TokenSummary("a", "read-write", "a/", issued.expiry_time) in admin.list_tokens()
        with pytest.raises(qcommit.VersionConflictError):
            admin.issue_token("a", "admin")
        view = admin.with_token(issued.token)
        view.commit("a/1", [b"first"])
        pages = view.watch("a/1")
        assert next(pages).messages == [b"first"]
        assert [admin.revoke_token("a"), admin.revoke_token("a")] == [True, False]
        admin.commit("a/1", [b"second"])
        with pytest.raises(qcommit.UnauthenticatedError):
            next(pages)


def test_no_call_of_a_view_has_the_rights_of_its_client(options):
    with qcommit.Client(**options) as admin:
        admin.commit("other/1", [b"secret"])
        with admin.with_token(admin.issue_token("b", "read-write", "b/").token) as view:
            for call in [
                lambda: view.commit("other/1"),
                lambda: view.acquire_writer("other/1"),
                lambda: view.delete("other/1"),
                lambda: view.delete_prefix("other/"),
                lambda: view.read("other/1"),
                lambda: view.stat("other/1"),
                lambda: view.list("other/"),
                lambda: next(view.watch("other/1")),
                lambda: next(view.watch_prefix("other/")),
                lambda: view.get_usage("other/"),
                view.list_tokens,
            ]:
                with pytest.raises(qcommit.PermissionDeniedError):
                    call()
            writer = view.acquire_writer("b/1")
        admin.revoke_token("b")
        with pytest.raises(qcommit.UnauthenticatedError):
            writer.commit([b"late"])
        with pytest.raises(ValueError, match="empty"):
            admin.with_token(" ")


def test_commits_of_each_of_many_tokens_keep_their_order(options):
    async def commit_as_tenant(admin, name):
        view = admin.with_token((await admin.issue_token(name, "read-write", f"{name}/")).token)
        results = await asyncio.gather(*(view.commit(f"{name}/1", [b"m"]) for _ in range(3)))
        assert [result.first_index for result in results] == [0, 1, 2]

    async def run_tenants():
        async with qcommit.AsyncClient(**options) as admin:
            await asyncio.gather(*(commit_as_tenant(admin, f"many-{index}") for index in range(200)))

    asyncio.run(run_tenants())


async def test_first_call_after_the_upgrade_is_sent():
    async with MockNode() as node, qcommit.AsyncClient(node.address) as client:
        node.accepts_request_tokens = False
        with pytest.raises(qcommit.InvalidArgumentError, match="finalized"):
            await client.with_token("a").stat("s")
        node.accepts_request_tokens = True
        assert (await client.with_token("a").stat("s")).version == 7


async def test_outdated_map_refuses_no_token():
    async with MockNode() as node, qcommit.AsyncClient(node.address) as client:
        await client.with_token("a").stat("s")
        [dispatcher] = client._executor.dispatchers._dispatchers.values()
        routes = [pb.Route(last_hash=2**64 - 1, addresses=[node.address], leader_address=node.address)]
        node.accepts_request_tokens = False
        dispatcher.router._apply_map(pb.Routes(routes=routes))
        assert (await client.with_token("a").stat("s")).version == 7


async def test_tokens_with_one_write_each_share_a_window():
    async with MockNode() as node, qcommit.AsyncClient(node.address, timeout=120) as client:

        def start_commit(token, session_id="s"):
            return asyncio.create_task(client.with_token(token).commit(session_id))

        refused, tasks = start_commit("refused"), [start_commit("a"), start_commit("b")]
        await node.answer_commit("UNAVAILABLE", retry_after_ms=600_000)
        with pytest.raises(qcommit.UnavailableError):
            await refused
        # The window of 2 is full. The second write of a token has a window of its own.
        tasks += [start_commit("waiting"), start_commit("a", "second")]
        await asyncio.sleep(0)
        sent = [await node.answer_commit() for _ in range(4)]
        assert [commit.session_id for commit in sent] == ["s", "s", "second", "s"]
        await asyncio.gather(*tasks)
