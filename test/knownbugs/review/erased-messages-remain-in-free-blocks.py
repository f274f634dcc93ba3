"""After the erase deadline, a deleted session's message and ID must have left a node's disk.

The disk is an ext4 image in a private mount namespace, which needs root. The script searches the image.
--control searches only the files of the mounted filesystem.
"""

from review_cluster import *


def read_files(paths):
    for path in paths:
        try:
            with open(path, "rb") as file:
                yield file.read()
        except FileNotFoundError:
            pass


def run_scenario():
    with Cluster(node_flags=["--erase-deadline", "30s"]) as cluster:
        cluster.mount_disk(0, 256, "ext4")
        cluster.node_flags += ["--disk-cache", "16MiB"]
        cluster.start_cluster()
        markers = {"message": os.urandom(16).hex(), "session ID": os.urandom(16).hex()}
        cluster.require_api(0, "commit", session_id=markers["session ID"], messages=[markers["message"]])
        cluster.require_api(0, "flush")
        time.sleep(1)
        cluster.require_api(0, "delete", session_id=markers["session ID"])
        time.sleep(45)
        cluster.log_event(
            "status:", [line for line in cluster.run_command("status").stdout.splitlines() if "rasure" in line]
        )
        cluster.stop_node(0, signal.SIGTERM)
        subprocess.run(["sync", "-f", cluster.get_disk_directory(0)], check=True)
        paths = [cluster.get_disk_directory(0) + ".img"]
        if "--control" in sys.argv:
            paths = [
                os.path.join(parent, name)
                for parent, _, names in os.walk(cluster.get_data_directory(0))
                for name in names
            ]
        remaining = sorted(
            {name for content in read_files(paths) for name, marker in markers.items() if marker.encode() in content}
        )
        return bool(remaining), f"readable 45 s after the delete, with a deadline of 30 s: {remaining}"


enter_mount_namespace()
run_script(run_scenario)
