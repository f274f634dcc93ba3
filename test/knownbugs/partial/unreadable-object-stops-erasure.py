"""One data object that the store cannot read must not stop the erasure of other objects' messages.

The store answers 500 to every GET of one object, as stores do that verify their own checksums.
--control corrupts the object's content instead.
"""

from partial_cluster import *

ERASE_DEADLINE = 30


def run_scenario():
    with PartialCluster(3, ["--erase-deadline", f"{ERASE_DEADLINE}s"], has_proxies=True) as cluster:
        cluster.start_cluster(4)
        for index in range(40):
            cluster.commit_messages(f"old/{index}", [os.urandom(2000)])
        cluster.require_api(0, "flush")
        damaged_key = cluster.list_data_keys()[0]
        time.sleep(9)
        if IS_CONTROL:
            cluster.put_object(damaged_key, os.urandom(len(cluster.get_object(damaged_key))))
        else:
            for proxy in cluster.proxies:
                proxy.select_fault = lambda method, path, _: (
                    build_error(500, "InternalError") if method == "GET" and damaged_key in path else None
                )
        markers = [os.urandom(2000) for _ in range(40)]
        for index, marker in enumerate(markers):
            cluster.commit_messages(f"deleted/{index}", [marker])
            cluster.commit_messages(f"kept/{index}", [os.urandom(2000)])
        cluster.require_api(0, "flush")
        for index in range(len(markers)):
            cluster.require_api(0, "delete", session_id=f"deleted/{index}")
        time.sleep(2.5 * ERASE_DEADLINE)
        contents = [cluster.get_object(key) or b"" for key in cluster.list_data_keys() if key != damaged_key]
        found_count = sum(any(marker in content for content in contents) for marker in markers)
        print(cluster.run_command("status").stdout)
        return (
            found_count > 0,
            f"after 2.5 deadlines, intact objects hold {found_count} of {len(markers)} deleted messages; problems: {cluster.get_problem_codes()}",
        )


run_script(run_scenario)
