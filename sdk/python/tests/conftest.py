import json
import os
import subprocess
import time
import uuid
from contextlib import contextmanager
from pathlib import Path

import pytest

import qcommit

BINARY = os.environ.get("QCOMMIT_BINARY") or str(Path(__file__).parents[3] / "bin" / "qcommit")
ENVIRONMENT = {
    "PATH": os.environ["PATH"],
    "AWS_ACCESS_KEY_ID": "fake",
    "AWS_SECRET_ACCESS_KEY": "fake",
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}


@contextmanager
def run_process(log_path, *arguments):
    with log_path.open("ab") as log:
        process = subprocess.Popen([BINARY, *map(str, arguments)], env=ENVIRONMENT, stdout=log, stderr=log)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


@contextmanager
def run_cluster(directory, *node_flags, dev_flags=()):
    """Yield the nodes of a new `qcommit dev` cluster."""
    log_path, cluster_path = directory / "dev.log", directory / "cluster" / "cluster.json"
    arguments = ["dev", "--nodes", 3, "--dir", cluster_path.parent, *dev_flags, "--", *node_flags]
    with run_process(log_path, *arguments) as process:
        deadline = time.monotonic() + 60
        while not cluster_path.exists():
            assert process.poll() is None, log_path.read_text()
            assert time.monotonic() < deadline, log_path.read_text()
            time.sleep(0.05)
        yield json.loads(cluster_path.read_text())["nodes"]


@pytest.fixture
def anyio_backend():
    return "asyncio"


@pytest.fixture(scope="session")
def endpoints(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("shared")) as nodes:
        yield [node["grpc_address"] for node in nodes]


@pytest.fixture
async def client(endpoints):
    async with qcommit.AsyncClient(endpoints[:1]) as client:
        yield client


@pytest.fixture
def session_id():
    return f"test/{uuid.uuid4()}"


@pytest.fixture(autouse=True)
def check_asyncio_log(caplog):
    """Fail a test in which a callback or a background task raised an exception."""
    yield
    records = caplog.get_records("call") + caplog.get_records("teardown")
    assert [record.getMessage() for record in records if record.name == "asyncio"] == []
