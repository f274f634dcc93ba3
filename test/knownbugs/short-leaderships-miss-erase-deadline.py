"""In the simulation, the leader of a partition is isolated every 0.8 s. With --control that happens every 2 s."""

from harness.simulation import find_failure
from harness.workspace import IS_CONTROL, run_script


def run_scenario(workspace):
    suffix = "DuringShortLeaderships" if IS_CONTROL else "WithLeadershipsShorterThanMerge"
    return find_failure(workspace, "after the erase deadline", f"TestErasureMeetsDeadline{suffix}", "-known-bugs")


run_script(run_scenario)
