import subprocess
import time

import pytest
from conftest import BINARY, ENVIRONMENT, run_cluster

import qcommit


def run_command(*arguments):
    return subprocess.check_output([BINARY, *map(str, arguments)], env=ENVIRONMENT, text=True, timeout=60)


@pytest.fixture(scope="module")
def options(tmp_path_factory):
    """Yield the client options for a secured cluster, with a token for the prefix "a/"."""
    directory = tmp_path_factory.mktemp("secured")
    credentials = directory / "cluster" / "credentials"
    run_command("credentials", f"--credentials-dir={credentials}")
    token = run_command(
        "credentials", "add-token", "a", f"--credentials-dir={credentials}", "--role=read-write", "--prefix=a/"
    )
    with run_cluster(directory, dev_flags=["--secure"]) as nodes:
        endpoints = [node["grpc_address"] for node in nodes]
        yield {"endpoints": endpoints, "token": token, "tls": qcommit.TLSConfig(credentials / "ca.crt")}


def test_token_prefix(options):
    with qcommit.Client(**options) as client:
        with pytest.raises(qcommit.PermissionDeniedError):
            client.commit("b/1", [b"a"])
        client.commit("a/1", [b"a"])
        client.flush("a/1")
        assert client.read("a/1").messages == [b"a"]
        assert [session.session_id for session in client.list_all("a/")] == ["a/1"]
        with pytest.raises(qcommit.PermissionDeniedError):
            client.list("b/")


@pytest.mark.parametrize("token", [None, "unknown"])
def test_invalid_token(options, token):
    with qcommit.Client(**{**options, "token": token}) as client:
        with pytest.raises(qcommit.UnauthenticatedError):
            client.commit("a/1", [b"a"])
        with pytest.raises(qcommit.UnauthenticatedError):
            client.list("a/")


def wait_for_error(client, expected_type):
    deadline = time.monotonic() + 60
    while True:
        with pytest.raises((qcommit.NotFoundError, qcommit.UnauthenticatedError)) as error:
            client.stat("a/absent")
        if error.type is expected_type:
            return
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_token_revoked_on_open_connection(options):
    directory_flag = f"--credentials-dir={options['tls'].ca_file.parent}"
    token = run_command("credentials", "add-token", "revoked", directory_flag, "--role=read-write")
    with qcommit.Client(**{**options, "token": token}) as client:
        wait_for_error(client, qcommit.NotFoundError)
        run_command("credentials", "revoke-token", "revoked", directory_flag)
        wait_for_error(client, qcommit.UnauthenticatedError)


def test_client_certificate(options):
    ca_file = options["tls"].ca_file
    tls = qcommit.TLSConfig(ca_file, ca_file.with_name("node.crt"), ca_file.with_name("node.key"))
    with qcommit.Client(options["endpoints"], tls=tls) as client:
        assert client.commit("b/2", [b"a"]).next_index == 1


def test_untrusted_certificate(options):
    with (
        qcommit.Client(**{**options, "tls": qcommit.TLSConfig()}) as client,
        pytest.raises(qcommit.UnavailableError, match="certificate verify failed"),
    ):
        client.commit("a/1", [b"a"], timeout=2)
