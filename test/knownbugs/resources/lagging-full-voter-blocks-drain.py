"""With a working store, two connected replicas must drain the backlog and serve reads, even if one has a full disk.

Node 0 has a small disk (a tmpfs in a private mount namespace) and misses a backlog. Node 2 then crashes.
  was-down:    node 0 is stopped during a store outage, and restarts before the crash.
  slow-store:  all nodes run and no upload fails, but the store is slower than the commits.
  hanging-store: the disk fills after a successful flush, before an upload has timed out.
  was-full:    the store has no fault, and another program has filled the disk.
--control gives node 0 a disk that holds the whole backlog.
"""

import concurrent.futures

from store_proxy import *

COMMIT_COUNT = 800


def run_scenario():
    variant = get_variant("was-down", "slow-store", "hanging-store", "was-full")
    with ProxiedCluster() as cluster:
        cluster.mount_disk(0, 512 if IS_CONTROL else 48)
        cluster.start_cluster()
        if variant == "was-down":
            cluster.stop_node(0, signal.SIGTERM)
            cluster.set_store_faults(down=True)
        elif variant == "was-full":
            if not IS_CONTROL:
                cluster.fill_disk(0)
        elif variant == "hanging-store":
            for index in range(60):
                cluster.require_api(1, "commit", session_id=f"earlier/{index}", messages=[1])
            cluster.require_api(1, "flush")
            cluster.set_store_faults(hang_rate=1)
        else:
            for proxy in cluster.proxies:
                proxy.upload_rate = 600_000
        acknowledged = {}

        def commit_session(index):
            if len(acknowledged) < COMMIT_COUNT * (2 if variant == "slow-store" else 1):
                messages = encode_messages([os.urandom(100_000)])
                if (
                    cluster.call_api(1, "commit", 0.5, session_id=f"s{index}", encoding="base64", messages=messages)[0]
                    == 200
                ):
                    acknowledged[f"s{index}"] = messages
                time.sleep(0.05)

        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(commit_session, range(5000)))
        cluster.log_event(f"{len(acknowledged)} commits were acknowledged")
        if len(acknowledged) < 100:
            raise HarnessError(f"only {len(acknowledged)} commits were acknowledged")
        if variant == "was-down":
            cluster.start_node(0)
            time.sleep(15)
        cluster.stop_node(2)
        cluster.set_store_faults(down=False, hang_rate=0)
        for proxy in cluster.proxies:
            proxy.upload_rate = None
        is_flushed = bool(wait_until(lambda: cluster.call_api(1, "flush", 20)[0] == 200, 60))

        def is_readable(session_id):
            return (
                cluster.call_api(1, "read", 5, session_id=session_id, encoding="base64")[1].get("messages")
                == acknowledged[session_id]
            )

        sample = list(acknowledged)[::20]
        with concurrent.futures.ThreadPoolExecutor(len(sample)) as pool:
            readable_count = sum(pool.map(is_readable, sample))
        exported_lines = cluster.run_command("export").stdout.splitlines()
        exported_count = sum(json.loads(line)["session_id"] in acknowledged for line in exported_lines)
        result = cluster.run_command("status")
        print(result.stdout, result.stderr)
        return (
            readable_count < len(sample) or exported_count < len(acknowledged),
            f"flush finished: {is_flushed}; {readable_count} of {len(sample)} sessions are readable; "
            f"the bucket has {exported_count} of {len(acknowledged)} acknowledged commits",
        )


enter_mount_namespace()
run_script(run_scenario)
