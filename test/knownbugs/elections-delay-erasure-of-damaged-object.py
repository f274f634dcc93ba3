"""In virtual time, a damaged object holds a removed message, and its partitions get a new leader 30 times per erase
deadline. With --control they get one new leader."""

import subprocess

from harness.workspace import IS_CONTROL, run_script


def run_scenario(_workspace):
    arguments = ["go", "test", "./internal/storage/compaction", "-run", "TestDamagedObjectIsErasedDespiteRestarts"]
    flags = [] if IS_CONTROL else ["-known-bugs"]
    result = subprocess.run(arguments + flags, capture_output=True, text=True, check=False)
    failure = next((line.strip() for line in result.stdout.splitlines() if "after the erase deadline" in line), None)
    assert failure or result.returncode == 0, result.stdout + result.stderr
    return failure


run_script(run_scenario)
