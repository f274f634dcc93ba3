#!/usr/bin/env python3
"""Neither an outage nor a shrinking backlog may start the throttling for the erase deadline.

A store outage has small commits first, and then a burst of 60 MB. The store then has a latency of 150 ms. --control omits the outage.
"""

from partial_cluster import *


def run_scenario():
    with PartialCluster(3, ["--flush-interval", "1s", "--erase-deadline", "10m"]) as cluster:
        cluster.start_cluster(1)
        cluster.set_store_faults(down=not IS_CONTROL)
        for _ in range(40):
            cluster.commit_messages("small", [b"x"])
            time.sleep(0.5)
        for _ in range(120):
            cluster.commit_messages("large", [os.urandom(500_000)])
        cluster.set_store_faults(down=False, latency_ms=150)
        refusals, commit_count, start_time = [], 0, time.monotonic()
        while time.monotonic() < start_time + 12:
            status, response = cluster.call_api(0, "commit", session_id="small", messages=["x" * 2000])
            commit_count += 1
            if status != 200 and response["error"]["code"] == "buffer_full":
                refusals.append((round(time.monotonic() - start_time, 2), response["error"]))
            time.sleep(0.02)
        return bool(
            refusals
        ), f"{len(refusals)} of {commit_count} commits got buffer_full; first and last: {refusals[:1] + refusals[-1:]}"


run_script(run_scenario)
