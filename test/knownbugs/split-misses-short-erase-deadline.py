"""In the simulation, a partition splits five times, the erase deadline is 10 s, and store calls take 60 to 240 ms.
With --control they take a quarter as long."""

from harness.simulation import find_failure
from harness.workspace import IS_CONTROL, run_script


def run_scenario(workspace):
    suffix = "DuringSplitsWithHighStoreLatency/" + ("30ms" if IS_CONTROL else "120ms")
    return find_failure(workspace, "after the erase deadline", f"TestErasureMeetsDeadline{suffix}", "-known-bugs")


run_script(run_scenario)
