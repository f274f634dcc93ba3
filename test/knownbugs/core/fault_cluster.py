"""Adds zones, link failures and disk faults to a cluster. It requires a private network namespace."""

from clock_cluster import *

FIRST_GROUP_ID = 51000


class FaultCluster(ClockCluster):
    """Each node runs with its own group ID, by which nftables recognizes the connections that it opens."""

    def __init__(self, node_count=3, node_flags=(), zone_count=0):
        if [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en"))]:
            raise HarnessError("the script must run in a private network namespace")
        super().__init__(node_count, node_flags)
        self.zone_count, self.frozen_indexes, self.tracers = zone_count, set(), []

    def __exit__(self, *arguments):
        self.stop_tracers()
        for index in list(self.frozen_indexes):
            self.set_disk_frozen(index, False)
        super().__exit__(*arguments)

    def start_process(self, name, command):
        if name.startswith("node"):
            index = int(name[4:])
            zone_flags = ["--zone", f"zone{index % self.zone_count}"] if self.zone_count else []
            command = ["setpriv", "--regid", str(FIRST_GROUP_ID + index), "--clear-groups", *command, *zone_flags]
        return super().start_process(name, command)

    def set_failed_links(self, links, statement="drop"):
        """Applies statement to both directions of the connections in links, which holds (dialing index, listening index)."""
        marks = [
            f"ct state new meta skgid {FIRST_GROUP_ID + index} ct mark set {index + 1}"
            for index in range(self.node_count)
        ]
        rules = [
            f"ct mark {source + 1} tcp {field} {self.grpc_ports[target]} {statement}"
            for source, target in links
            for field in ("dport", "sport")
        ]
        lines = [
            "table ip links",
            "flush table ip links",
            "table ip links {",
            "chain output { type filter hook output priority 0;",
            *marks,
            "}",
            "chain input { type filter hook input priority 0;",
            *rules,
            "}",
            "}",
        ]
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines) + "\n", text=True, check=True)

    def start_cluster(self, partition_count=None):
        self.set_failed_links([])
        super().start_cluster(partition_count)

    def require_own_disk(self, index):
        mount_point = self.get_disk_directory(index)
        device = os.stat(mount_point).st_dev
        with open(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file") as file:
            if file.read().strip() != os.path.realpath(mount_point + ".img"):
                raise HarnessError(f"{mount_point} is not on this cluster's disk image")
        return mount_point

    def set_disk_frozen(self, index, is_frozen):
        subprocess.run(["fsfreeze", "-f" if is_frozen else "-u", self.require_own_disk(index)], check=True)
        (self.frozen_indexes.add if is_frozen else self.frozen_indexes.discard)(index)

    def abort_journal(self, index):
        """Makes the ext4 image read-only, as errors=remount-ro does."""
        subprocess.run(
            ["mount", "-o", "remount,errors=remount-ro,abort", self.require_own_disk(index)], capture_output=True
        )

    def delay_disk_reads(self, index, seconds):
        """Each pread64 of the node waits for seconds, or until stop_tracers."""
        injection = ["-e", f"inject=pread64:delay_enter={int(seconds * 1e6)}"] if seconds else []
        self.tracers.append(
            self.start_process(
                "strace",
                [
                    "strace",
                    "-f",
                    "-qq",
                    "-y",
                    "-s",
                    "0",
                    "-e",
                    "trace=pread64",
                    "-e",
                    "signal=none",
                    *injection,
                    "-p",
                    str(self.nodes[index].pid),
                ],
            )
        )
        time.sleep(1)
        if self.tracers[-1].poll() is not None:
            raise HarnessError(f"strace could not attach to node {index}")

    def stop_tracers(self):
        while self.tracers:
            tracer = self.tracers.pop()
            tracer.kill()
            tracer.wait()

    def get_node_index(self, address):
        return self.grpc_ports.index(int(address.split(":")[1]))


def list_links(first_indexes, second_indexes):
    return [link for first in first_indexes for second in second_indexes for link in ((first, second), (second, first))]
