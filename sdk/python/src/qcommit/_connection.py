"""One connection of the framed protocol, which docs/framed-protocol.md describes.

It uses a socket instead of an asyncio transport, which a forked child or a closed loop could not release.
"""

import asyncio
import contextlib
import os
import socket
import ssl
from collections.abc import Callable
from typing import Any, TypeVarTuple

from google.protobuf.message import DecodeError

from ._credentials import Credentials
from ._errors import create_unavailable_error
from ._process import Process
from .v1 import sessions_pb2 as pb

_Arguments = TypeVarTuple("_Arguments")

_MAGIC = b"\xc8QC1"
_HEADER_SIZE = 4
# Leaves room for a batch that ends with a page of the largest commit.
_MAX_RESPONSE_SIZE = 128 << 20
_RECEIVE_SIZE = 120 << 10
_TLS_RECORD_SIZE = 16 << 10
_HANDSHAKE_ADVICE = "the node may have another TLS setting, or be at its connection limit"


class _ProtocolError(Exception):
    """The node has closed the connection, or has sent invalid bytes."""


def _is_connection_failure(exception: Exception) -> bool:
    """An OSError without errno, such as `TimeoutError("...")`, comes from a signal handler."""
    if isinstance(exception, OSError):
        return exception.errno is not None
    return isinstance(exception, (_ProtocolError, UnicodeError, DecodeError))


class Connection:
    """The first batch for `on_batch` ends the handshake. The callbacks never run inside a public method.

    `candidate` is one result of getaddrinfo for `address`.
    """

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        process: Process,
        credentials: Credentials,
        address: str,
        candidate: Any,
        hello: pb.Hello,
        on_batch: Callable[["Connection", pb.ResponseBatch], None],
        on_writable: Callable[[], None],
        on_failure: Callable[["Connection", pb.Error], None],
        on_interruption: Callable[[], None],
    ) -> None:
        self._loop = loop
        self._process = process
        self._ssl_context = credentials.ssl_context
        self._address = address
        self._host = address.rpartition(":")[0].strip("[]")
        self._hello: pb.Hello | None = hello
        self._on_batch = on_batch
        self._on_writable = on_writable
        self._on_failure = on_failure
        self._on_interruption = on_interruption
        self._socket: socket.socket | None = None
        self._tls: ssl.SSLObject | None = None
        self._tls_input, self._tls_output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._input, self._output = bytearray(), bytearray()
        # Set by every read, so that a large frame on a slow network does not count as silence.
        self.has_new_input = False
        self._is_connected = False
        self._has_magic = False
        self._is_established = False
        self._is_closed = False
        # Stays set after an exception, which has then interrupted a change of the owner's state, whatever its type.
        self._is_in_callback = False
        loop.call_soon(self._run_step, self._connect_socket, candidate)

    def is_writable(self) -> bool:
        """After False, `on_batch` or `on_writable` is called when this changes."""
        return self._is_established and not (self._output or self._is_closed or self._process.is_inherited)

    def send_frame(self, message: bytes) -> None:
        data = len(message).to_bytes(_HEADER_SIZE, "little") + message
        if self._tls is not None:
            self._tls.write(data)
            data = self._tls_output.read()
        self._send_data(data)

    def close(self) -> None:
        self._is_closed = True
        self._close_socket()

    def _close_socket(self) -> None:
        if self._socket is not None and not self._process.is_inherited:
            self._loop.remove_reader(self._socket.fileno())
            self._loop.remove_writer(self._socket.fileno())
            self._process.sockets.discard(self._socket)
            self._socket.close()
            self._socket = None

    def _run_step(self, step: Callable[..., None], *arguments: object) -> None:
        """Every callback of the event loop goes through this."""
        if self._is_closed or self._process.is_inherited:
            return
        try:
            try:
                step(*arguments)
            except Exception as exception:
                if self._is_in_callback or not _is_connection_failure(exception):
                    raise
                self._report_exception(exception)
        except BaseException:
            # Received bytes may be lost, or sent bytes still be in the buffer.
            self.close()
            self._on_interruption()
            raise

    def _run_callback(self, callback: Callable[[*_Arguments], None], *arguments: *_Arguments) -> None:
        self._is_in_callback = True
        callback(*arguments)
        self._is_in_callback = False

    def _report_exception(self, exception: Exception) -> None:
        message = f"{self._address}: {exception}"
        is_handshaking = self._is_connected and not self._has_magic
        if is_handshaking and not isinstance(exception, ssl.SSLCertVerificationError):
            message += f"; {_HANDSHAKE_ADVICE}"
        self._report_error(create_unavailable_error(message))

    def _report_error(self, error: pb.Error) -> None:
        self.close()
        self._run_callback(self._on_failure, self, error)

    def _connect_socket(self, candidate: Any) -> None:
        family, socket_type, protocol, _, socket_address = candidate
        self._socket = socket.socket(family, socket_type, protocol)
        self._process.sockets.add(self._socket)
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(BlockingIOError):
            self._socket.connect(socket_address)
        self._loop.add_writer(self._socket.fileno(), self._run_step, self._finish_connect)

    def _finish_connect(self) -> None:
        assert self._socket is not None
        if error_number := self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(error_number, os.strerror(error_number))
        self._is_connected = True
        self._loop.remove_writer(self._socket.fileno())
        self._loop.add_reader(self._socket.fileno(), self._run_step, self._receive_data)
        # Buffered, so that it shares a packet with the following bytes.
        self._output += _MAGIC
        if self._ssl_context is not None:
            with self._process.openssl_lock:
                self._tls = self._ssl_context.wrap_bio(self._tls_input, self._tls_output, server_hostname=self._host)
        self._continue_handshake()
        self._send_data(self._take_output())

    def _continue_handshake(self) -> None:
        assert self._hello is not None
        if self._tls is not None:
            try:
                with self._process.openssl_lock:
                    self._tls.do_handshake()
            except ssl.SSLWantReadError:
                self._send_data(self._tls_output.read())
                return
        self.send_frame(self._hello.SerializeToString())
        self._hello = None

    def _take_output(self) -> bytearray:
        output, self._output = self._output, bytearray()
        return output

    def _send_data(self, data: bytes | bytearray) -> None:
        assert self._socket is not None
        sent_size = 0
        if not self._output:
            try:
                sent_size = self._socket.send(data)
            except OSError as error:
                if not _is_connection_failure(error):
                    # A signal handler has raised it, possibly after the bytes were sent.
                    raise
                # The buffer is full, or the next event of the socket reports why it has failed.
                sent_size = 0
            if sent_size == len(data):
                return
            self._loop.add_writer(self._socket.fileno(), self._run_step, self._send_output)
        self._output += memoryview(data)[sent_size:]

    def _send_output(self) -> None:
        assert self._socket is not None
        with contextlib.suppress(BlockingIOError):
            del self._output[: self._socket.send(self._output)]
        if not self._output:
            self._loop.remove_writer(self._socket.fileno())
            self._run_callback(self._on_writable)

    def _receive_data(self) -> None:
        assert self._socket is not None
        try:
            data = self._socket.recv(_RECEIVE_SIZE)
        except BlockingIOError:
            return
        if not data:
            raise _ProtocolError("the node closed the connection")
        self.has_new_input = True
        if self._tls is None:
            self._input += data
        elif self._is_established:
            self._decrypt_data(self._tls, data)
        else:
            with self._process.openssl_lock:
                self._decrypt_data(self._tls, data)
        if self._has_magic or self._take_magic():
            self._deliver_batches()

    def _decrypt_data(self, tls: ssl.SSLObject, data: bytes) -> None:
        self._tls_input.write(data)
        if self._hello is not None:
            self._continue_handshake()
            return
        with contextlib.suppress(ssl.SSLWantReadError):
            while self._tls_input.pending and (record := tls.read(_TLS_RECORD_SIZE)):
                self._input += record

    def _take_magic(self) -> bool:
        magic = bytes(self._input[: len(_MAGIC)])
        if not _MAGIC.startswith(magic):
            raise _ProtocolError(f"the response starts with {magic!r}, expected {_MAGIC!r}")
        if magic == _MAGIC:
            self._has_magic = True
            del self._input[: len(_MAGIC)]
        return self._has_magic

    def _deliver_batches(self) -> None:
        while len(self._input) >= _HEADER_SIZE and not self._is_closed:
            size = int.from_bytes(self._input[:_HEADER_SIZE], "little")
            if size > _MAX_RESPONSE_SIZE:
                raise _ProtocolError(f"a frame has {size} bytes; the limit is {_MAX_RESPONSE_SIZE}")
            end = _HEADER_SIZE + size
            if len(self._input) < end:
                return
            with memoryview(self._input)[_HEADER_SIZE:end] as message:
                batch = pb.ResponseBatch.FromString(message)  # type: ignore[arg-type]
            del self._input[:end]
            self._is_established = not batch.HasField("error")
            self._run_callback(self._on_batch, self, batch)
            if not self._is_established:
                self._report_error(batch.error)
