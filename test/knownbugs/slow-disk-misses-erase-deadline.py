"""In the simulation, each sync of one disk takes 1 s, and the erase deadline is 20 s. With --control it takes 20 ms."""

from harness.simulation import find_failure
from harness.workspace import IS_CONTROL, run_script


def run_scenario(workspace):
    flags = [] if IS_CONTROL else ["-known-bugs"]
    return find_failure(workspace, "after the erase deadline", "TestErasureMeetsDeadlineWithSlowDisk", *flags)


run_script(run_scenario)
