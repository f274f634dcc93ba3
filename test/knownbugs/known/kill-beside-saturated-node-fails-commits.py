"""In the simulation of 5 nodes at 30,000 commits/s, a node is killed while one of its followers has half of its CPU.
In a few seeds, commits with a timeout of 2 s fail. --control omits the slow CPU."""

import os
import subprocess

from harness import IS_CONTROL, run_script

SEED_COUNT = 120


def run_scenario(workspace):
    binary = workspace.get_path("simulation.test")
    directory = os.path.join(os.path.dirname(__file__), "../../simulation")
    subprocess.run(["go", "test", "-c", "-o", binary], cwd=directory, check=True)
    name = "TestKillAtPeakLoadFailsNoCommit" if IS_CONTROL else "TestKillBesideSaturatedNodeAtPeakLoadRecovers"
    for seed in range(1, SEED_COUNT + 1):
        arguments = [binary, "-test.run", name, "-known-bugs", "-seed", str(seed)]
        result = subprocess.run(arguments, capture_output=True, text=True, check=False)
        for line in result.stdout.splitlines():
            if "calls failed; expected none" in line:
                return line.strip()
        assert result.returncode == 0, result.stdout + result.stderr
    return None


run_script(run_scenario)
