"""In the simulation, a full voter replaces an acknowledged commit by a snapshot whose manifest is unpublished. Once the
flush's index files are collected, an extraction of its disk and the third one lacks that commit. --control keeps them."""

from harness import IS_CONTROL, run_script
from simulation_seeds import find_failure


def run_scenario(workspace):
    flags = [] if IS_CONTROL else ["-known-bugs"]
    return find_failure(workspace, "has version", "TestExtractionHasCommitThatFullVoterHasDropped", *flags)


run_script(run_scenario)
