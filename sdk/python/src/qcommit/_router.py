"""The partition map of the cluster to which a client is bound."""

import asyncio
import bisect
import math
import random
import time
from collections.abc import Callable, Iterable, Sequence

from ._credits import CreditWindow
from ._errors import ACCESS_ERROR_CODES, create_unavailable_error
from ._queue import CallQueue
from ._route_refresh import RouteRefresh
from ._stream import StreamPool
from .v1 import sessions_pb2 as pb

HASH_COUNT = 1 << 64
_MIN_REFRESH_INTERVAL = 0.2
_DISCOVERED_ADDRESS_COUNT = 3


class Partition:
    """What the client knows about a range of session hashes, whose bounds are inclusive."""

    # True from a failure until a response or an announcement.
    is_leader_guessed = False
    # The number of nodes that have failed since the last one that served the partition.
    failure_count = 0
    first_failure_time = 0.0
    last_error: pb.Error | None = None
    next_replica_index = 0
    backoff_timer: asyncio.TimerHandle | None = None
    watch_time = -math.inf
    # The replicas, if `addresses` has gateways.
    fallback_addresses: Sequence[str] = ()

    def __init__(self, first_hash: int, last_hash: int, addresses: Sequence[str], leader: str) -> None:
        self.first_hash, self.last_hash = first_hash, last_hash
        self.addresses = addresses
        # Receives the partition's requests. It is empty before the first route.
        self.leader = leader
        # The number of attempts that may start. The other queues wait in arrival order.
        self.send_allowance = math.inf if leader else 0
        self.waiting_queues: dict[CallQueue, None] = {}
        self.credits = CreditWindow()

    def cancel_backoff(self) -> None:
        if self.backoff_timer is not None:
            self.backoff_timer.cancel()


class Router:
    """Passes a partition to `resume_queues` when its waiting queues may be able to continue."""

    def __init__(
        self,
        endpoints: Sequence[str],
        pool: StreamPool,
        resume_queues: Callable[[Partition], None],
        fail_waiting_calls: Callable[[Partition, pb.Error], None],
    ) -> None:
        self._endpoints = endpoints
        self._pool = pool
        self._resume_queues = resume_queues
        self._fail_waiting_calls = fail_waiting_calls
        # partitions[i] starts at _first_hashes[i]. Together they cover every hash.
        self._first_hashes = [0]
        self.partitions = [Partition(0, HASH_COUNT - 1, [], "")]
        self._refresh: RouteRefresh | None = None
        self._refresh_time = -math.inf

    def find_partition(self, session_hash: int) -> Partition:
        return self.partitions[bisect.bisect_right(self._first_hashes, session_hash) - 1]

    def find_partitions(self, route: pb.Route) -> list[Partition]:
        """Return the partitions that overlap `route`."""
        start_index = bisect.bisect_right(self._first_hashes, route.first_hash) - 1
        return self.partitions[start_index : bisect.bisect_right(self._first_hashes, route.last_hash)]

    def divide_range(self, hashes: range) -> list[range]:
        """Cut `hashes` at the known partition boundaries."""
        start_index = bisect.bisect_right(self._first_hashes, hashes.start)
        end_index = bisect.bisect_left(self._first_hashes, hashes.stop)
        boundaries = [hashes.start, *self._first_hashes[start_index:end_index], hashes.stop]
        return list(map(range, boundaries, boundaries[1:]))

    def refresh_routes(self, min_interval: float = _MIN_REFRESH_INTERVAL) -> None:
        """Fetch the partition map, unless a refresh is running or has ended within `min_interval`."""
        if self._refresh is None and time.monotonic() - self._refresh_time > min_interval:
            self._refresh = RouteRefresh(self._pool, self._endpoints, self._sample_addresses(), self._finish_refresh)

    def apply_routes(self, routes: Iterable[pb.Route]) -> None:
        """Merge routes, which may be empty or stale. They replace no leader."""
        changed: list[Partition] = []
        for route in routes:
            if not route.addresses or route.first_hash > route.last_hash:
                continue
            changed += self._split_partition(route.first_hash) + self._split_partition(route.last_hash + 1)
            for partition in self.find_partitions(route):
                partition.addresses = route.addresses[:]
                # An announcement has none.
                partition.fallback_addresses = route.fallback_addresses[:] or partition.fallback_addresses
                if not partition.leader:
                    partition.leader, partition.last_error = route.leader_address or route.addresses[0], None
                    partition.send_allowance = math.inf
                    changed.append(partition)
        # A waiting queue now has a route, or may belong to the other half of a split.
        for partition in changed:
            self._resume_queues(partition)

    def close(self) -> None:
        # No further refresh starts.
        self._refresh_time = math.inf
        if self._refresh is not None:
            self._refresh.close()
        for partition in self.partitions:
            partition.cancel_backoff()

    def _sample_addresses(self) -> list[str]:
        addresses = list({address for partition in self.partitions for address in partition.addresses})
        return random.sample(addresses, min(len(addresses), _DISCOVERED_ADDRESS_COUNT))

    def _finish_refresh(self, result: pb.Routes | pb.Error) -> None:
        self._refresh, self._refresh_time = None, time.monotonic()
        if isinstance(result, pb.Routes):
            self._apply_map(result)
            return
        for partition in self.partitions:
            if not partition.leader:
                partition.last_error = result
                if result.code in ACCESS_ERROR_CODES:
                    self._fail_waiting_calls(partition, result)

    def _apply_map(self, routes: pb.Routes) -> None:
        obsolete_streams = []
        if self._pool.is_foreign(routes):
            obsolete_streams = self._pool.remove_streams()
            for partition in self.partitions:
                partition.leader, partition.send_allowance = "", 0
                partition.cancel_backoff()
        self._pool.bind_cluster(routes)
        self.apply_routes(routes.routes)
        for stream in obsolete_streams:
            stream.fail_connection(create_unavailable_error(f"{stream.address}: the cluster was replaced by a restore"))

    def _split_partition(self, first_hash: int) -> list[Partition]:
        """Make `first_hash` a partition boundary, and return the partition that has shrunk, if any."""
        index = bisect.bisect_right(self._first_hashes, first_hash)
        left = self.partitions[index - 1]
        if first_hash in (left.first_hash, HASH_COUNT):
            return []
        self._first_hashes.insert(index, first_hash)
        self.partitions.insert(index, Partition(first_hash, left.last_hash, left.addresses, left.leader))
        left.last_hash = first_hash - 1
        return [left]
