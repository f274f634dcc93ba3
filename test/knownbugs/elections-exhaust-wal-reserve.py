"""In the simulation, a voter with a sixteenth of the WAL's reserve has a full disk. Votes and flush records exhaust
the reserve.

--variant reads: beside a dead node, its partitions stop serving reads.
--variant repair: after 40 restarts of the other nodes, it never catches up.
--control uses the whole reserve."""

from harness.simulation import find_failure
from harness.workspace import IS_CONTROL, get_variant, run_script


def run_scenario(workspace):
    flags = [] if IS_CONTROL else ["-known-bugs"]
    if get_variant("reads", "repair") == "reads":
        return find_failure(workspace, "liveness: a read of", "TestBlockedLeaderServesReadsAndResumes", *flags)
    test_name = "TestBacklogDrainsAfterManyElectionsBesideFullVoter"
    return find_failure(workspace, "liveness: the repair of all groups", test_name, *flags)


run_script(run_scenario)
