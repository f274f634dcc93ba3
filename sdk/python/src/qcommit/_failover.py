"""Selects the node for a partition after a failure, by the rules of docs/sdk-rules.md."""

import math
import time
from collections.abc import Callable

from ._call import OVERDUE_DELAY, get_backoff
from ._router import Partition, Router
from ._stream import StreamPool
from .v1 import sessions_pb2 as pb

# Allows for a failed leader and one redirect.
_MAX_IMMEDIATE_FAILOVER_COUNT = 2
# A refresh needs a new connection, so an ordinary election must not make every client start one.
_REFRESH_DELAY = 0.5
_MAX_REFRESH_INTERVAL = 5.0


class Failover:
    """A partition that keeps failing backs off as a whole, so that its traffic does not grow with its waiting calls."""

    def __init__(self, router: Router, pool: StreamPool, resume_queues: Callable[[Partition], None]) -> None:
        self._router = router
        self._pool = pool
        self._resume_queues = resume_queues

    def report_failure(self, session_hash: int, address: str, error: pb.Error) -> None:
        """Record that `address` failed to serve the partition of `session_hash`."""
        self._router.apply_routes([error.route])
        partition = self._router.find_partition(session_hash)
        if partition.leader != address:
            return
        partition.leader, partition.is_leader_guessed, partition.last_error = error.route.leader_address, True, error
        if partition.leader in ("", address):
            partition.leader = _select_next_replica(partition, address)
        self._count_failure(partition)

    def report_response(self, partition: Partition, address: str) -> None:
        """Record that `address` has answered a request as a leader does."""
        if partition.leader == address:
            partition.failure_count, partition.last_error = 0, None
            self.confirm_leader(partition, address)

    def confirm_leader(self, partition: Partition, address: str) -> None:
        partition.leader, partition.is_leader_guessed, partition.next_replica_index = address, False, 0
        partition.cancel_backoff()
        self._allow_attempts(partition, math.inf)

    def watch_followers(self, overdue: Partition, address: str, now: float) -> None:
        """React to an overdue attempt at `address`. That node's other partitions share the frames."""
        if now - overdue.watch_time >= OVERDUE_DELAY:
            for partition in self._router.partitions:
                if partition is overdue or partition.leader == address:
                    self._watch_route(partition, address, now)

    def _watch_route(self, partition: Partition, excluded_address: str, now: float) -> None:
        partition.watch_time = now
        for address in partition.addresses:
            if address != excluded_address and (stream := self._pool.get_optional_stream(address, now)):
                stream.watch_route(partition.first_hash, partition.last_hash, partition.addresses)

    def _count_failure(self, partition: Partition) -> None:
        now = time.monotonic()
        if not partition.failure_count:
            partition.first_failure_time = now
        partition.failure_count += 1
        duration = now - partition.first_failure_time
        if duration > _REFRESH_DELAY:
            self._router.refresh_routes(min(duration / 2, _MAX_REFRESH_INTERVAL))
        backoff_count = partition.failure_count - _MAX_IMMEDIATE_FAILOVER_COUNT
        if backoff_count > 0:
            delay = get_backoff(backoff_count)
            partition.send_allowance = 0
            partition.cancel_backoff()
            partition.backoff_timer = self._pool.loop.call_later(delay, self._allow_one_attempt, partition, delay)
        # Only the first backoff adds watches, or a leader that fails every request would end each backoff at once.
        if backoff_count == 1:
            self._watch_route(partition, "", now)

    def _allow_one_attempt(self, partition: Partition, delay: float) -> None:
        """The others follow when that attempt is answered, or has not failed for `delay`: it may be a long poll."""
        partition.backoff_timer = self._pool.loop.call_later(delay, self._allow_attempts, partition, math.inf)
        self._allow_attempts(partition, 1)

    def _allow_attempts(self, partition: Partition, count: float) -> None:
        partition.send_allowance = count
        self._resume_queues(partition)


def _select_next_replica(partition: Partition, failed_address: str) -> str:
    """Return the addresses in turn, and `failed_address` only if there is no other."""
    addresses = [*partition.addresses, *partition.fallback_addresses]
    for _ in addresses:
        address = addresses[partition.next_replica_index % len(addresses)]
        partition.next_replica_index += 1
        if address != failed_address:
            return address
    return failed_address
