"""gRPC channels, credentials and unary calls."""

import asyncio
import os
import re
import ssl
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from google.protobuf import any_pb2, empty_pb2, unknown_fields
from google.protobuf.message import Message
from grpclib.client import Channel
from grpclib.const import Cardinality, Status
from grpclib.encoding.base import CodecBase, StatusDetailsCodecBase
from grpclib.exceptions import GRPCError, ProtocolError, StreamTerminatedError
from h2.exceptions import H2Error

from ._errors import LEADER_ERROR_CODES, create_unavailable_error
from ._validation import create_type_error
from .v1 import sessions_pb2 as pb

SERVICE_PATH = "/qcommit.v1.Sessions/"
# OSError includes timeouts and TLS errors.
TRANSPORT_EXCEPTIONS = (GRPCError, H2Error, OSError, ProtocolError, StreamTerminatedError)

_ERROR_CODES = {
    Status.UNAUTHENTICATED: pb.ERROR_CODE_UNAUTHENTICATED,
    Status.PERMISSION_DENIED: pb.ERROR_CODE_PERMISSION_DENIED,
}
_STATUS_DETAILS_FIELD_NUMBER = 3


@dataclass(frozen=True)
class TLSConfig:
    """Paths of PEM files. Without `ca_file`, the system's root certificates are used."""

    ca_file: str | os.PathLike[str] | None = None
    certificate_file: str | os.PathLike[str] | None = None
    key_file: str | os.PathLike[str] | None = None

    def __post_init__(self) -> None:
        for name, path in vars(self).items():
            if path is not None and not isinstance(path, (str, os.PathLike)):
                raise create_type_error(name, path, "a path")
            if path == "":
                raise ValueError(f"{name} is empty; expected a path or None")
        if self.key_file is not None and self.certificate_file is None:
            raise ValueError("key_file is set without certificate_file")


class _BytesCodec(CodecBase):
    """Leaves serialization to the caller."""

    __content_subtype__ = "proto"

    def encode(self, message: bytes, message_type: Any) -> bytes:
        return message

    def decode(self, data: bytes, message_type: Any) -> bytes:
        return data


class _ErrorDetailsCodec(StatusDetailsCodecBase):
    """Finds the Error in a google.rpc.Status, without a dependency on that message's generated code."""

    def encode(self, status: Status, message: str | None, details: Any) -> bytes:
        raise TypeError("a client does not encode status details")

    def decode(self, status: Status, message: str | None, data: bytes) -> pb.Error | None:
        fields: Any = unknown_fields.UnknownFieldSet(empty_pb2.Empty.FromString(data))
        error = pb.Error()
        for field in fields:
            if field.field_number == _STATUS_DETAILS_FIELD_NUMBER and any_pb2.Any.FromString(field.data).Unpack(error):
                return error
        return None


class Connector:
    """Opens channels with one client's credentials."""

    def __init__(self, token: str | None, tls: TLSConfig | None) -> None:
        if token is not None and not isinstance(token, str):
            raise create_type_error("token", token, "str")
        if tls is not None and not isinstance(tls, TLSConfig):
            raise create_type_error("tls", tls, "qcommit.TLSConfig")
        token = (token or "").strip()
        if not re.fullmatch(r"[!-~]*", token):
            raise ValueError("token contains a character other than printable ASCII")
        self.metadata = {"authorization": f"Bearer {token}"} if token else {}
        self._ssl_context = None
        if tls is not None:
            self._ssl_context = ssl.create_default_context(cafile=tls.ca_file)
            self._ssl_context.set_alpn_protocols(["h2"])
            if tls.certificate_file is not None:
                self._ssl_context.load_cert_chain(tls.certificate_file, tls.key_file)

    def open_channel(self, address: str) -> Channel:
        host, _, port = address.rpartition(":")
        return Channel(
            host.strip("[]"),
            int(port),
            codec=_BytesCodec(),
            status_details_codec=_ErrorDetailsCodec(),
            ssl=self._ssl_context,
        )

    async def call_any_node(
        self, addresses: Sequence[str], method: str, request: Message, hedge_delay: float, timeout: float
    ) -> bytes | pb.Error:
        """Return the first serialized response or definite error of an idempotent unary call.

        The next address is tried after a failure, or after `hedge_delay` seconds without a response.
        """
        deadline = asyncio.get_running_loop().time() + timeout
        remaining = list(reversed(addresses))
        tasks: set[asyncio.Task[bytes | pb.Error]] = set()
        messages = []
        try:
            while remaining or tasks:
                if remaining:
                    tasks.add(asyncio.create_task(self._call_node(remaining.pop(), method, request, deadline)))
                done, tasks = await asyncio.wait(
                    tasks, timeout=hedge_delay if remaining else None, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    result = task.result()
                    if isinstance(result, bytes) or result.code not in LEADER_ERROR_CODES:
                        return result
                    messages.append(result.message)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        return create_unavailable_error("; ".join(messages))

    async def _call_node(self, address: str, method: str, request: Message, deadline: float) -> bytes | pb.Error:
        channel = self.open_channel(address)
        try:
            async with (
                asyncio.timeout_at(deadline),
                channel.request(
                    SERVICE_PATH + method, Cardinality.UNARY_UNARY, bytes, bytes, metadata=self.metadata
                ) as call,
            ):
                await call.send_message(request.SerializeToString())
                response = await call.recv_message()
        except TRANSPORT_EXCEPTIONS as exception:
            return convert_exception(address, exception)
        finally:
            channel.close()
        return create_unavailable_error(f"{address}: no response") if response is None else response


def convert_exception(address: str, exception: Exception) -> pb.Error:
    if not isinstance(exception, GRPCError):
        return create_unavailable_error(f"{address}: {str(exception) or type(exception).__name__}")
    if isinstance(exception.details, pb.Error):
        return exception.details
    code = _ERROR_CODES.get(exception.status, pb.ERROR_CODE_UNAVAILABLE)
    return pb.Error(code=code, message=f"{address}: {exception.message}")
