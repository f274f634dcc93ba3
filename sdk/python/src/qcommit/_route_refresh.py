"""Fetches the partition map, which a node returns in the handshake of a new connection."""

import random
import time
from collections.abc import Callable, Sequence

from ._call import StreamClass
from ._errors import ACCESS_ERROR_CODES, create_unavailable_error
from ._stream import Stream, StreamPool
from .v1 import sessions_pb2 as pb

_HEDGE_DELAY = 0.1
_TIMEOUT = 3.0


class RouteRefresh:
    """Calls `on_result` once. The next address is tried after a failure, or after a delay without a response.

    If no node of the client's cluster answers, the result can be the map of a restore of that cluster at an endpoint.
    """

    def __init__(
        self,
        pool: StreamPool,
        endpoints: Sequence[str],
        discovered_addresses: Sequence[str],
        on_result: Callable[[pb.Routes | pb.Error], None],
    ) -> None:
        self._pool = pool
        self._endpoints = endpoints
        self._addresses = list({*endpoints, *discovered_addresses})
        random.shuffle(self._addresses)
        self._restored_routes: pb.Routes | None = None
        self._on_result = on_result
        self._streams: list[Stream] = []
        self._messages: list[str] = []
        self._open_stream()

    def close(self) -> None:
        self._timer.cancel()
        for stream in self._streams:
            stream.close()

    def _open_stream(self) -> None:
        self._streams.append(Stream(self._pool, self._addresses.pop(), StreamClass.SMALL, self._handle_result))
        if self._addresses:
            self._timer = self._pool.loop.call_later(_HEDGE_DELAY, self._open_stream)
        else:
            self._timer = self._pool.loop.call_later(_TIMEOUT, self._check_timeout)

    def _handle_result(self, stream: Stream, result: pb.Routes | pb.Error) -> None:
        self._streams.remove(stream)
        if isinstance(result, pb.Routes):
            result = self._check_routes(stream.address, result)
        # The node has not confirmed that it has `stream.address`, so the stream cannot serve requests.
        stream.close()
        # A client that has a cluster continues after an access error, which may come from another cluster.
        if isinstance(result, pb.Routes) or (result.code in ACCESS_ERROR_CODES and not self._pool.cluster_id):
            self.close()
            self._on_result(result)
            return
        self._messages.append(result.message)
        if self._addresses:
            self._timer.cancel()
            self._open_stream()
        elif not self._streams:
            self._report_failure()

    def _check_routes(self, address: str, routes: pb.Routes) -> pb.Routes | pb.Error:
        if not routes.routes:
            return create_unavailable_error(
                f"{address} has no partition map: the node is starting, or `qcommit init` has not run"
            )
        if not self._pool.is_foreign(routes):
            return routes
        if routes.origin_id == self._pool.origin_id and address in self._endpoints:
            self._restored_routes = routes
        return create_unavailable_error(
            f"{address} belongs to cluster {routes.cluster_id:016x}, expected {self._pool.cluster_id:016x}"
        )

    def _check_timeout(self) -> None:
        """Give each handshake its whole timeout. An unfinished lookup delays no retry, and serves the next refresh."""
        delay = max(stream.dial_time for stream in self._streams) + _TIMEOUT - time.monotonic()
        if delay > 0:
            self._timer = self._pool.loop.call_later(delay, self._check_timeout)
        else:
            self._report_failure()

    def _report_failure(self) -> None:
        self.close()
        messages = self._messages + [
            f"no response from {stream.address}" if stream.dial_time else f"{stream.address} is not resolved yet"
            for stream in self._streams
        ]
        self._on_result(self._restored_routes or create_unavailable_error("; ".join(messages)))
