"""A one-way partition must not stop the partitions that one node leads.

A firewall drops every packet to one node's gRPC port. The connections that this node dials continue to work. Each node
is tried in turn, because the result depends on random instance IDs. With --control the firewall also drops the packets
that the node sends to its peers' ports. It needs root, unshare, ip and nft, and enters a new network namespace.
"""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

if os.environ.get("QCOMMIT_HAS_NAMESPACE") != "1":
    os.environ["QCOMMIT_HAS_NAMESPACE"] = "1"
    os.execvp(
        "unshare", ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, *sys.argv]
    )

from cluster_harness import ENVIRONMENT, IS_CONTROL, Cluster, log_event, run_scenario, wait_until

FIRST_GROUP_ID = 42000
SESSION_IDS = [f"session/{index}" for index in range(60)]


def get_group_id(name):
    """The group ID lets nft match the packets of one node."""
    return FIRST_GROUP_ID + int(name[5:]) if name.startswith("node-") else None


def start_process_with_group(cluster, name, arguments):
    with open(os.path.join(cluster.directory, name + ".log"), "a") as log_file:
        process = subprocess.Popen(
            [cluster.binary, *arguments], env=ENVIRONMENT, stdout=log_file, stderr=log_file, group=get_group_id(name)
        )
    cluster.processes.append(process)
    return process


def set_dropped_packets(conditions):
    rules = "".join(f"{condition} meta mark set 1\n" for condition in conditions)
    subprocess.run(
        ["nft", "-f", "-"],
        check=True,
        text=True,
        input=(
            "table ip faults\ndelete table ip faults\ntable ip faults {\nchain output {\ntype filter hook output priority 0;\n"
            + rules
            + "}\nchain input {\ntype filter hook input priority 0;\nmeta mark 1 drop\n}\n}\n"
        ),
    )


def count_failed_commits(node):
    with ThreadPoolExecutor(len(SESSION_IDS)) as executor:
        responses = executor.map(lambda session_id: node.call_api("commit", session_id=session_id), SESSION_IDS)
        return sum(status != 200 for status, _ in responses)


def check_firewall(cluster):
    cluster.start_nodes()
    for target in list(cluster.nodes):
        others = [node for node in cluster.nodes if node is not target]
        cluster.nodes = [*others, target]
        outgoing = [f"meta skgid {get_group_id(target.name)} tcp dport {node.port}" for node in others]
        set_dropped_packets([f"tcp dport {target.port}", *(outgoing if IS_CONTROL else [])])
        log_event(f"blocked the port of {target.name}")
        if not wait_until(lambda: count_failed_commits(others[0]) == 0, 10):
            status = cluster.run_command("status")
            print(status.stdout)
            return (
                f"{[count_failed_commits(node) for node in others]} of {len(SESSION_IDS)} commits fail through the two "
                f"healthy nodes after 10 s; status exits with {status.returncode}, and /readyz gives "
                f"{[node.get_readiness()[0] for node in cluster.nodes]}"
            )
        set_dropped_packets([])
        assert wait_until(cluster.is_healthy, 40)
    return None


Cluster.start_process = start_process_with_group
run_scenario(check_firewall)
