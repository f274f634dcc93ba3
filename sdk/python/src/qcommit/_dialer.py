"""Selects among the IP addresses of a name, by the rules of docs/sdk-rules.md."""

import asyncio
from collections.abc import Callable
from typing import Any

from ._connection import Connection
from ._errors import ACCESS_ERROR_CODES, create_unavailable_error
from ._resolver import Resolution, Resolver
from .v1 import sessions_pb2 as pb

_CANDIDATE_DELAY = 0.25


class Dialer:
    """Tries the next IP address after a failed or refused handshake, or after a delay without a response."""

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        resolver: Resolver,
        address: str,
        open_connection: Callable[[Any], Connection],
        on_failure: Callable[[pb.Error], None],
    ) -> None:
        self._loop = loop
        self._address = address
        self._open_connection = open_connection
        self._on_failure = on_failure
        # Those in their handshake, or only the selected one.
        self.connections: list[Connection] = []
        self._candidates: list[Any] = []
        self._errors: list[pb.Error] = []
        self._is_closed = False
        self._next_step = loop.call_soon(resolver.resolve_address, address, self._handle_resolution)

    def select_connection(self, connection: Connection) -> None:
        """Close all others."""
        self.connections.remove(connection)
        self.close()
        self.connections, self._errors = [connection], []

    def handle_failure(self, connection: Connection, error: pb.Error) -> None:
        self.connections.remove(connection)
        self._errors.append(error)
        if self._candidates:
            self._try_next_candidate()
        elif not self.connections:
            # A name such as localhost often has an address on which nothing listens, which must not hide a wrong token.
            self._on_failure(next((entry for entry in self._errors if entry.code in ACCESS_ERROR_CODES), error))

    def close(self) -> None:
        self._is_closed, self._candidates = True, []
        self._next_step.cancel()
        for connection in self.connections:
            connection.close()

    def _handle_resolution(self, result: Resolution) -> bool:
        if self._is_closed:
            return False
        self._candidates = result.candidates.copy()
        if self._candidates:
            self._try_next_candidate()
        else:
            self._on_failure(create_unavailable_error(f"{self._address}: {result.error_message}"))
        return True

    def _try_next_candidate(self) -> None:
        self._next_step.cancel()
        self.connections.append(self._open_connection(self._candidates.pop(0)))
        if self._candidates:
            self._next_step = self._loop.call_later(_CANDIDATE_DELAY, self._try_next_candidate)
