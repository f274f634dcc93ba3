"""In the simulation, each sync of one disk takes 1 s, and the erase deadline is 20 s. With --control it takes 20 ms."""

from harness import IS_CONTROL, run_script
from simulation_seeds import find_failure


def run_scenario(workspace):
    flags = [] if IS_CONTROL else ["-known-bugs"]
    return find_failure(workspace, "after the erase deadline", "TestErasureMeetsDeadlineWithSlowDisk", *flags)


run_script(run_scenario)
