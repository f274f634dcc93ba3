"""Runs the checks of the simulation that are expected to fail in some seeds."""

import os
import subprocess

SEED_COUNT = 120


def find_failure(workspace, expected_text, test_name, *flags, first_seed=1):
    """Returns the first line with expected_text that any seed prints, or None. Any other failure is an error."""
    binary = workspace.get_path("simulation.test")
    directory = os.path.join(os.path.dirname(__file__), "../../simulation")
    subprocess.run(["go", "test", "-c", "-o", binary], cwd=directory, check=True)
    for seed in range(first_seed, first_seed + SEED_COUNT):
        arguments = [binary, "-test.run", test_name, "-seed", str(seed), "-seeds", "1", *flags]
        result = subprocess.run(arguments, capture_output=True, text=True, check=False)
        for line in result.stdout.splitlines():
            if expected_text in line:
                return line.strip()
        assert result.returncode == 0, result.stdout + result.stderr
    return None
