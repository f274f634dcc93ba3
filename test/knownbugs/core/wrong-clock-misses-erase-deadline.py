"""One wrong node clock must not keep deleted sessions' IDs and metadata in the bucket beyond the erase deadline.

It takes 42 minutes: only a deadline above 40 minutes, such as the default, lets deduplication sections share index files
with session tables. Variant "fast": node 2 is 30 days ahead during the commits, and correct again before the deletes.
Variant "slow": node 2 stays 30 days behind. --control leaves the clock correct.
"""

from clock_cluster import *

ERASE_DEADLINE = 2420
VARIANT = get_variant("fast", "slow")


def run_scenario():
    with ClockCluster(3, ["--erase-deadline", f"{ERASE_DEADLINE}s", "--dedup-window", "5s"]) as cluster:
        cluster.enable_clock_offsets(2)
        cluster.start_cluster()
        time.sleep(10)
        cluster.set_clock_offset([2], 0 if IS_CONTROL else 30 * DAY if VARIANT == "fast" else -30 * DAY)
        markers = []
        for marker in [os.urandom(12).hex() for _ in range(60)]:
            if (
                cluster.call_api(
                    2 if VARIANT == "fast" else 0, "commit", session_id=f"chat/{marker}", messages=[1], metadata=marker
                )[0]
                == 200
            ):
                markers.append(marker)
        if not markers:
            raise HarnessError("node 2 leads no partition")
        if VARIANT == "fast":
            cluster.set_clock_offset([2], 0)
        cluster.require_api(0, "flush")
        for marker in markers:
            cluster.require_api(0, "delete", session_id=f"chat/{marker}")
        delete_time = time.monotonic()
        while time.monotonic() - delete_time < ERASE_DEADLINE:
            time.sleep(30)
            contents = [cluster.get_object(key) or b"" for key in cluster.list_keys("objects/")]
            found_count = sum(any(marker.encode() in content for content in contents) for marker in markers)
            cluster.log_event(f"the bucket has the metadata of {found_count} of {len(markers)} deleted sessions")
            if not found_count:
                break
        age_ms = cluster.get_status()["total"].get("oldest_pending_erasure_age_ms")
        return found_count > 0, (
            f"{found_count} of {len(markers)} remain {time.monotonic() - delete_time:.0f} s after the deletes; "
            f"oldest_pending_erasure_age_ms is {age_ms}, problems: {cluster.get_problem_codes()}"
        )


run_script(run_scenario)
