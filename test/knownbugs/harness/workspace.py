"""The processes, ports and temporary files of a script, and its entry point."""

import http.client
import http.server
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback

BINARY = os.path.abspath("bin/qcommit")
ENVIRONMENT = {key: value for key, value in os.environ.items() if not key.startswith("QCOMMIT_")}
ENVIRONMENT.update(
    AWS_ACCESS_KEY_ID="test",
    AWS_SECRET_ACCESS_KEY="test",
    AWS_REGION="us-east-1",
    AWS_EC2_METADATA_DISABLED="true",
    GOMAXPROCS="2",
)
IS_CONTROL = "--control" in sys.argv
allocated_ports = set()


def log_event(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


def allocate_port():
    for _ in range(1000):
        port = random.randrange(12000, 32000)
        with socket.socket() as listener:
            try:
                listener.bind(("127.0.0.1", port))
            except OSError:
                continue
        if port not in allocated_ports:
            allocated_ports.add(port)
            return port
    raise RuntimeError("no free port in 1000 attempts")


def wait_until(condition, timeout, description):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        try:
            if result := condition():
                return result
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.05)
    raise TimeoutError(f"timeout of {timeout} s: {description}")


def send_request(port, method, path, body=None, headers=None, timeout=60):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read()
    finally:
        connection.close()


class Workspace:
    """Owns a temporary directory and every process that a script starts."""

    def __init__(self):
        self.directory = tempfile.mkdtemp(prefix="qcommit-test-")
        self.processes = []

    def get_path(self, name):
        return os.path.join(self.directory, name)

    def start_process(self, log_name, *arguments, command=(BINARY,)):
        with open(self.get_path(log_name + ".log"), "ab") as output:
            process = subprocess.Popen(
                [*command, *arguments], env=ENVIRONMENT, stdin=subprocess.DEVNULL, stdout=output, stderr=output
            )
        self.processes.append(process)
        return process

    def run_command(self, *arguments, check=True, timeout=300):
        result = subprocess.run(
            [BINARY, *arguments], env=ENVIRONMENT, stdin=subprocess.DEVNULL, capture_output=True, timeout=timeout
        )
        result.stdout, result.stderr = result.stdout.decode(), result.stderr.decode()
        if check and result.returncode != 0:
            raise RuntimeError(
                f"qcommit {' '.join(arguments)} exited with {result.returncode}: "
                f"{result.stdout[-1000:]} {result.stderr[-2000:]}"
            )
        return result

    def close(self):
        for process in self.processes:
            if process.poll() is None:
                process.kill()
            process.wait()
        if log_directory := os.environ.get("TEST_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for name in os.listdir(self.directory):
                if name.endswith(".log"):
                    shutil.copy(self.get_path(name), log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)


def enter_mount_namespace():
    """Executes the script again in a private mount namespace, unless it runs in one."""
    if not os.environ.get("QC_TEST_IN_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, QC_TEST_IN_NAMESPACE="1"))


def get_variant(*names):
    """Returns the value of --variant, or names[0] without that flag."""
    name = sys.argv[sys.argv.index("--variant") + 1] if "--variant" in sys.argv else names[0]
    assert name in names, f"--variant is {name}; expected one of {names}"
    return name


def log_result(name, result):
    log_event(f"{name}: exit status {result.returncode}\n{result.stdout[-1500:]}{result.stderr[-1500:]}")
    return result


def run_script(scenario):
    """scenario returns a description of the bug, or None. The exit status is 1, 0, or 2 after an exception."""
    workspace = Workspace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        violation = scenario(workspace)
        status, message = (1, f"BUG: {violation}") if violation else (0, "OK: the promise holds")
    except BaseException as error:
        traceback.print_exc()
        status, message = 2, f"HARNESS FAILURE: {error!r}"[:300]
    workspace.close()
    sys.stderr.flush()
    print(message, flush=True)
    os._exit(status)
