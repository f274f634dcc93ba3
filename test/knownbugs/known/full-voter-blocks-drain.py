"""In the simulation, one voter is down and another has a full disk. The partition does not flush, although the store works.

split: the leader's log has an uncommitted split.
two-voters: a move needs both its old and its new replica, and both are full.
old-release: the full voter reports the protocol version of release 0.3.0.
--control has one full voter of the current release, and no split."""

from harness import IS_CONTROL, get_variant, run_script
from simulation_seeds import find_failure

TEST_NAMES = {
    "split": "TestBacklogDrainsBehindUncommittedSplit",
    "two-voters": "TestBacklogDrainsBesideTwoFullVoters",
    "old-release": "TestBacklogDrainsBesideFullVoterOfOldRelease",
}


def run_scenario(workspace):
    variant = get_variant("split", "two-voters", "old-release")
    test_name = "TestUncommittedWritesDrainBesideOneFullVoter" if IS_CONTROL else TEST_NAMES[variant]
    return find_failure(workspace, "a flush did not happen", test_name, "-known-bugs")


run_script(run_scenario)
