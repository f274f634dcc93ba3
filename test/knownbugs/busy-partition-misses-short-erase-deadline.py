"""One random run of the simulation misses an erase deadline of 10 s after a store outage, without a split.

Its trigger is not isolated, so --control runs the next seed. A change of the simulation's random stream hides it."""

from harness.simulation import find_failure
from harness.workspace import IS_CONTROL, run_script

FAILING_SEED = 9500302


def run_scenario(workspace):
    seed = FAILING_SEED + IS_CONTROL
    return find_failure(workspace, "after the erase deadline", "TestRandomFaults$", first_seed=seed, seed_count=1)


run_script(run_scenario)
