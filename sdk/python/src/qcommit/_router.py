"""The partition map, and the search for a partition's leader.

A probe is a linearizable read: it changes nothing, can go to all replicas at once, and succeeds
only on a leader that a quorum confirms.
"""

import bisect
import functools
import random
import time
from collections.abc import Callable, Sequence

from ._call import Call, StreamClass
from ._errors import ACCESS_ERROR_CODES, LEADER_ERROR_CODES
from ._route_refresh import RouteRefresh
from ._stream import StreamPool
from .v1 import sessions_pb2 as pb

HASH_COUNT = 1 << 64
# The intervals of probes and of refreshes are half of the search's duration, within these bounds.
_MIN_PROBE_INTERVAL = 0.01
_MAX_PROBE_INTERVAL = 0.5
_MIN_REFRESH_INTERVAL = 0.2
_MAX_REFRESH_INTERVAL = 1.0
_PROBE_TIMEOUT = 5.0
# A refresh needs a new connection, so an ordinary election must not make every client start one.
_REFRESH_DELAY = 0.5
_MAX_SAMPLED_ADDRESS_COUNT = 3


class Partition:
    """A range of session hashes. `leader` is empty while it is unknown."""

    def __init__(self, addresses: list[str], leader: str = "") -> None:
        self.addresses = addresses
        self.leader = leader
        self.last_error: pb.Error | None = None
        # When the search for the leader started, and when its last round did.
        self.search_time: float | None = None
        self.probe_time = float("-inf")
        self.confirmation_time = float("-inf")
        self.probes: dict[str, Call] = {}


class Router:
    """Calls `on_update` when a leader may have become known, and `on_access_error` if the token is refused."""

    def __init__(
        self,
        endpoints: Sequence[str],
        pool: StreamPool,
        on_update: Callable[[], None],
        on_access_error: Callable[[pb.Error], None],
    ) -> None:
        self._endpoints = endpoints
        self._pool = pool
        self._on_update = on_update
        self._on_access_error = on_access_error
        # _partitions[i] starts at _first_hashes[i]. Together they cover every hash.
        self._first_hashes = [0]
        self._partitions = [Partition([])]
        self._refresh: RouteRefresh | None = None
        self._refresh_time = float("-inf")

    def find_partition(self, session_hash: int) -> Partition:
        return self._partitions[bisect.bisect_right(self._first_hashes, session_hash) - 1]

    def divide_range(self, hashes: range) -> list[range]:
        """Cut `hashes` at the known partition boundaries."""
        start_index = bisect.bisect_right(self._first_hashes, hashes.start)
        end_index = bisect.bisect_left(self._first_hashes, hashes.stop)
        boundaries = [hashes.start, *self._first_hashes[start_index:end_index], hashes.stop]
        return list(map(range, boundaries, boundaries[1:]))

    def report_failure(self, session_hash: int, address: str, error: pb.Error) -> None:
        """Record that `address` failed to serve the partition of `session_hash`."""
        self._apply_route(error.route)
        partition = self.find_partition(session_hash)
        if partition.leader == address:
            partition.leader, partition.last_error = "", error

    def probe_replicas(self, call: Call) -> None:
        """Run one round of the search for the leader that `call` needs."""
        partition, now = self.find_partition(call.session_hash), time.monotonic()
        duration = 0.0 if partition.search_time is None else now - partition.search_time
        if now - partition.probe_time < min(max(duration / 2, _MIN_PROBE_INTERVAL), _MAX_PROBE_INTERVAL):
            return
        partition.search_time, partition.probe_time = now - duration, now
        if not partition.addresses or duration > _REFRESH_DELAY:
            self.refresh_routes(min(max(duration / 2, _MIN_REFRESH_INTERVAL), _MAX_REFRESH_INTERVAL))
        for address in partition.addresses:
            if previous := partition.probes.get(address):
                if now < previous.deadline:
                    continue
                previous.stream.abandon_attempt(partition.probes.pop(address))
            if stream := self._pool.get_stream(address, StreamClass.SMALL):
                probe = partition.probes[address] = _create_probe(call)
                stream.start_attempt(probe, functools.partial(self._handle_probe_response, partition))

    def refresh_routes(self, min_interval: float = _MIN_REFRESH_INTERVAL) -> None:
        """Fetch the partition map, unless a refresh is running or has ended within `min_interval`."""
        if self._refresh is None and time.monotonic() - self._refresh_time > min_interval:
            self._refresh = RouteRefresh(self._pool, self._choose_addresses(), self._finish_refresh)

    def close(self) -> None:
        # No further refresh starts.
        self._refresh_time = float("inf")
        if self._refresh is not None:
            self._refresh.close()

    def _choose_addresses(self) -> list[str]:
        """Return a few endpoints and discovered nodes, known leaders first."""
        groups = (
            {partition.leader for partition in self._partitions if partition.leader},
            set(self._endpoints),
            {address for partition in self._partitions for address in partition.addresses},
        )
        samples = (random.sample(list(group), min(len(group), _MAX_SAMPLED_ADDRESS_COUNT)) for group in groups)
        return list(dict.fromkeys(address for sample in samples for address in sample))

    def _handle_probe_response(self, probed: Partition, probe: Call, response: pb.Response) -> None:
        address, error = probe.stream.address, response.error
        del probed.probes[address]
        self._apply_route(error.route)
        partition = self.find_partition(probe.session_hash)
        if error.code in LEADER_ERROR_CODES:
            partition.last_error = error
            return
        if error.code in (pb.ERROR_CODE_UNSPECIFIED, pb.ERROR_CODE_NOT_FOUND):
            partition.leader, partition.confirmation_time = address, time.monotonic()
        elif not partition.leader:
            # An access or validation error proves nothing, but ends the search so that each call gets its own answer.
            partition.leader = (partition.last_error or error).route.leader_address or address
        partition.last_error, partition.search_time = None, None
        # An older probe must not restore a former leader.
        while partition.probes:
            _, other = partition.probes.popitem()
            other.stream.abandon_attempt(other)
        self._on_update()

    def _finish_refresh(self, result: pb.Routes | pb.Error) -> None:
        self._refresh, self._refresh_time = None, time.monotonic()
        if isinstance(result, pb.Routes):
            for route in result.routes:
                self._apply_route(route)
            self._on_update()
            return
        for partition in self._partitions:
            if not partition.addresses:
                partition.last_error = result
        if result.code in ACCESS_ERROR_CODES:
            self._on_access_error(result)

    def _apply_route(self, route: pb.Route) -> None:
        """Merge a hint. It may be stale, so it names the leader only of a partition that had no route."""
        if not route.addresses or route.first_hash > route.last_hash:
            return
        start, end = self._split_partition(route.first_hash), self._split_partition(route.last_hash + 1)
        addresses = [address for address in (route.leader_address, *route.addresses) if address]
        for partition in self._partitions[start:end]:
            if not partition.addresses:
                partition.leader, partition.last_error, partition.search_time = route.leader_address, None, None
            # Nodes can disagree during a search, so it keeps every candidate.
            previous = [] if partition.leader and end - start == 1 else partition.addresses
            partition.addresses = list(dict.fromkeys(addresses + previous))

    def _split_partition(self, first_hash: int) -> int:
        """Make `first_hash` a partition boundary, and return its index."""
        index = bisect.bisect_left(self._first_hashes, first_hash)
        if first_hash < HASH_COUNT and self._first_hashes[index : index + 1] != [first_hash]:
            left = self._partitions[index - 1]
            self._first_hashes.insert(index, first_hash)
            self._partitions.insert(index, Partition(left.addresses, left.leader))
        return index


def _create_probe(call: Call) -> Call:
    """Use a request that the token of `call` permits."""
    request = pb.Request()
    if call.session_id or call.request is None:
        request.stat.session_id = call.session_id
    else:
        prefix = call.request.list_partition.prefix
        request.list_partition.CopyFrom(pb.ListPartitionRequest(first_hash=call.session_hash, prefix=prefix, limit=1))
    probe = Call(request, call.session_id, _PROBE_TIMEOUT)
    probe.session_hash = call.session_hash
    return probe
