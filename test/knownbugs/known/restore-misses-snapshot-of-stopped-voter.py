"""In the simulation, a full voter replaces an acknowledged commit by a snapshot whose manifest is unpublished. Neither the
bucket nor an extraction of its disk and the third one has that commit. --control extracts the leader's disk instead of the third."""

from harness import IS_CONTROL, run_script
from simulation_seeds import find_failure


def run_scenario(workspace):
    flags = [] if IS_CONTROL else ["-known-bugs"]
    return find_failure(workspace, "has version", "TestExtractionHasCommitThatFullVoterHasDropped", *flags)


run_script(run_scenario)
