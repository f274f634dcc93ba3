"""A client lists by recency without a prefix, and omits "order" on the second page. The request must be refused, or continue
the list. --control lists with a prefix, where it is refused."""

from harness import IS_CONTROL, Cluster, Store, log, run_script

SESSION_IDS = [f"{index:x}0c4-chat" for index in range(16)]


def run_scenario(workspace):
    cluster = Cluster(workspace, "node", Store(workspace, failure_rate=0).get_url("cluster"))
    cluster.initialize_nodes()
    prefix = "user/" if IS_CONTROL else ""
    for session_id in SESSION_IDS:
        cluster.commit_messages(prefix + session_id, ["message"])
    first = cluster.call_api("list", prefix=prefix, order="recent", limit=4)
    second = cluster.call_api("list", prefix=prefix, cursor=first["cursor"])
    log(first["cursor"], second.get("error"))
    listed_ids = [session["session_id"] for page in (first, second) for session in page.get("sessions", [])]
    if "error" not in second and sorted(listed_ids) != [prefix + session_id for session_id in SESSION_IDS]:
        return f"the two pages have {len(listed_ids)} entries for {len(set(listed_ids))} of {len(SESSION_IDS)} sessions"


run_script(run_scenario)
