"""A cluster accepts the watch cursor of an unrelated cluster. --control watches without that cursor."""

import time

from harness import IS_CONTROL, Cluster, EventStream, Store, run_script, wait_until


def run_scenario(workspace):
    store = Store(workspace)
    first_cluster, second_cluster = (Cluster(workspace, name, store.get_url(name)) for name in ("first", "second"))
    for cluster, messages in ((first_cluster, ["a0", "a1"]), (second_cluster, ["b0", "b1", "b2"])):
        cluster.initialize_nodes("--partitions", "1")
        cluster.commit_messages("chat/1", messages)
    stream = EventStream(first_cluster.nodes[0], session_id="chat/1")
    wait_until(lambda: len(stream.messages) == 2, 10, "first event")
    stream = EventStream(second_cluster.nodes[0], "" if IS_CONTROL else stream.last_event_id, session_id="chat/1")
    time.sleep(2)
    if stream.response.status == 200 and not stream.event_names and stream.messages != ["b0", "b1", "b2"]:
        return f"after ['a0', 'a1'] the watch continued with {stream.messages}, without history_changed"


run_script(run_scenario)
