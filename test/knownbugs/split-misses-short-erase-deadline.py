"""In the simulation, a partition splits repeatedly.

--variant latency: five splits, an erase deadline of 10 s, and store calls of 60 to 240 ms.
--variant continuous: a split every 1 to 3 s, a deadline of a minute, and store calls of 30 to 120 ms.
With --control, the calls take a quarter as long, or the pauses four times as long."""

from harness.simulation import find_failure
from harness.workspace import IS_CONTROL, get_variant, run_script


def run_scenario(workspace):
    if get_variant("latency", "continuous") == "latency":
        suffix = "DuringSplitsWithHighStoreLatency/" + ("30ms" if IS_CONTROL else "120ms")
    else:
        suffix = "DuringContinuousSplits/" + ("4s" if IS_CONTROL else "1s")
    return find_failure(workspace, "after the erase deadline", f"TestErasureMeetsDeadline{suffix}", "-known-bugs")


run_script(run_scenario)
