"""In the simulation of 5 nodes at 30,000 commits/s, a node is killed while one of its followers has half of its CPU.
In a few seeds, commits with a timeout of 2 s fail. --control omits the slow CPU."""

from harness import IS_CONTROL, run_script
from simulation_seeds import find_failure


def run_scenario(workspace):
    name = "TestKillAtPeakLoadFailsNoCommit" if IS_CONTROL else "TestKillBesideSaturatedNodeAtPeakLoadRecovers"
    return find_failure(workspace, "calls failed; expected none", name, "-known-bugs")


run_script(run_scenario)
