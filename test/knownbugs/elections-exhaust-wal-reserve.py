"""In the simulation, a voter with a sixteenth of the WAL's reserve has a full disk beside a dead node. Votes and flush
records exhaust the reserve, and its partitions stop serving reads. --control uses the whole reserve."""

from harness.simulation import find_failure
from harness.workspace import IS_CONTROL, run_script


def run_scenario(workspace):
    flags = [] if IS_CONTROL else ["-known-bugs"]
    return find_failure(workspace, "liveness: a read of", "TestBlockedLeaderServesReadsAndResumes", *flags)


run_script(run_scenario)
