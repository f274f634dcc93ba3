"""After a store outage, two connected replicas must drain the backlog and serve reads, even if one has a full disk.

Node 0 has a smaller disk (a tmpfs in a private mount namespace), which the backlog alone fills. Node 2 then crashes,
and the store returns. --control gives node 0 a disk that holds the whole backlog.
"""

import concurrent.futures

from storage_cluster import *


def run_scenario():
    with Cluster() as cluster:
        cluster.mount_disk(0, 512 if "--control" in sys.argv else 48, "ext4" if "--ext4" in sys.argv else "tmpfs")
        cluster.start_cluster()
        cluster.set_store_faults(down=True)
        acknowledged = {}

        def commit_session(index):
            if len(acknowledged) < 800:
                messages = encode_messages([os.urandom(100_000)])
                if (
                    cluster.call_api(1, "commit", 0.5, session_id=f"s{index}", encoding="base64", messages=messages)[0]
                    == 200
                ):
                    acknowledged[f"s{index}"] = messages
                time.sleep(0.05)

        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(commit_session, range(2500)))
        if len(acknowledged) < 100:
            raise HarnessError(f"only {len(acknowledged)} commits were acknowledged")
        cluster.stop_node(2)
        cluster.set_store_faults(down=False)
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
