"""In the simulation, a voter with a sixteenth of the WAL's reserve has a full disk in a store outage. In a few seeds,
its votes exhaust the reserve, and no flush follows the outage. --control uses the whole reserve."""

from harness.simulation import find_failure
from harness.workspace import IS_CONTROL, run_script


def run_scenario(workspace):
    flags = [] if IS_CONTROL else ["-known-bugs"]
    return find_failure(workspace, "a flush did not happen", "TestBlockedPartitionSurvivesCrash", *flags)


run_script(run_scenario)
