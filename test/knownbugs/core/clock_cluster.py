"""A cluster whose nodes have adjustable wall clocks.

Such a node is the unchanged bin/qcommit under qemu-x86_64 and libfaketime. Its monotonic clock is not affected.
"""

from partial_cluster import *

DAY = 86400


def get_variant(*names):
    return sys.argv[sys.argv.index("--variant") + 1] if "--variant" in sys.argv else names[0]


class ClockCluster(PartialCluster):
    def get_offset_path(self, index):
        return os.path.join(self.directory, f"clock{index}")

    def enable_clock_offsets(self, *indexes):
        """Takes effect at the next start of each node in indexes."""
        if not shutil.which("qemu-x86_64") or not shutil.which("faketime"):
            raise HarnessError("PATH must have a dynamically linked qemu-x86_64, and faketime")
        library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
        for index in indexes:
            self.write_clock_offset(index, 0)
            self.command_prefixes[index] = [
                "env",
                f"LD_PRELOAD={library}",
                f"FAKETIME_TIMESTAMP_FILE={self.get_offset_path(index)}",
                "FAKETIME_CACHE_DURATION=1",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_DISABLE_SHM=1",
                "qemu-x86_64",
            ]

    def write_clock_offset(self, index, offset_seconds):
        with open(self.get_offset_path(index) + ".tmp", "w") as file:
            file.write(f"{offset_seconds:+d}\n")
        os.replace(file.name, self.get_offset_path(index))

    def measure_clock_offset(self, index):
        """Returns the Date header of an HTTP response of the node minus the real time, in seconds."""
        import email.utils

        connection = http.client.HTTPConnection("127.0.0.1", self.http_ports[index], timeout=10)
        connection.request("GET", "/readyz")
        date = connection.getresponse().getheader("Date")
        connection.close()
        return email.utils.parsedate_to_datetime(date).timestamp() - time.time()

    def set_clock_offset(self, indexes, offset_seconds):
        for index in indexes:
            self.write_clock_offset(index, offset_seconds)
        wait_until(
            lambda: all(abs(self.measure_clock_offset(index) - offset_seconds) < 5 for index in indexes),
            20,
            f"clock offset of {offset_seconds} s on nodes {indexes}",
        )
        self.log_event(f"nodes {indexes} have a clock offset of {offset_seconds} s")

    def count_leaderships(self, index):
        address = f"127.0.0.1:{self.grpc_ports[index]}"
        return sum(partition.get("leader_address") == address for partition in self.get_status().get("partitions", []))
