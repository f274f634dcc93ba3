"""Builds the calls of commits and deletes."""

from collections.abc import Sequence

from ._call import MAX_SMALL_SIZE, Call, StreamClass, WriterCall
from ._payload import compress_messages
from ._validation import check_flag, check_metadata, check_positive, check_ttl, check_unsigned
from .v1 import sessions_pb2 as pb


def create_options(
    expected_version: int | None,
    truncate_from: int | None,
    trim_before: int | None,
    metadata: bytes | None,
    close: bool,
    ttl: float | None,
) -> pb.CommitRequest | None:
    """Return None for a plain append, which needs no message of its own."""
    has_position = expected_version is not None or truncate_from is not None or trim_before is not None
    if not has_position and metadata is None and close is False and ttl is None:
        return None
    return pb.CommitRequest(
        expected_version=None if expected_version is None else check_unsigned("expected_version", expected_version),
        truncate_from=None if truncate_from is None else check_unsigned("truncate_from", truncate_from),
        trim_before=None if trim_before is None else check_unsigned("trim_before", trim_before),
        metadata=None if metadata is None else check_metadata(metadata),
        close=check_flag("close", close),
        ttl_ms=None if ttl is None else check_ttl(ttl),
    )


def add_writer_options(
    options: pb.CommitRequest | None, acquire_writer: bool, writer_epoch: int | None, sequence: int | None
) -> pb.CommitRequest:
    options = options or pb.CommitRequest()
    options.acquire_writer = check_flag("acquire_writer", acquire_writer)
    if writer_epoch is not None:
        options.writer_epoch = check_positive("writer_epoch", writer_epoch)
    if sequence is not None:
        options.sequence = check_positive("sequence", sequence)
    return options


def create_commit_call(
    session_id: str,
    messages: Sequence[bytes],
    size: int,
    options: pb.CommitRequest | None,
    timeout: float,
    commit_id: str | None = None,
) -> Call:
    """`size` is that of `messages`."""
    size += 4 * len(messages) + (len(options.metadata) if options else 0)
    stream_class = StreamClass.SMALL
    if size >= MAX_SMALL_SIZE:
        stream_class = StreamClass.LARGE_WRITES
        if payload := compress_messages(messages):
            options = options or pb.CommitRequest()
            options.payload, messages, size = payload, (), len(payload)
    if options is None or not _has_writer_fields(options):
        request = None if options is None else pb.Request(commit=options)
        return Call(request, session_id, timeout, stream_class, True, commit_id, messages, size)
    call = WriterCall(pb.Request(commit_v3=options), session_id, timeout, stream_class, True, commit_id, messages, size)
    call.writer_epoch, call.sequence, call.owns_epoch = options.writer_epoch, options.sequence, options.owns_epoch
    return call


def _has_writer_fields(options: pb.CommitRequest) -> bool:
    has_writer = options.writer_epoch or options.sequence or options.acquire_writer
    return bool(has_writer) or options.close or options.HasField("ttl_ms")


def create_delete_call(
    session_id: str, expected_version: int | None, writer_epoch: int | None, timeout: float, commit_id: str | None
) -> Call:
    delete = pb.DeleteRequest(session_id=session_id)
    if expected_version is not None:
        delete.expected_version = check_unsigned("expected_version", expected_version)
    if writer_epoch is None:
        return Call(pb.Request(delete=delete), session_id, timeout, is_write=True, commit_id=commit_id)
    delete.writer_epoch = check_positive("writer_epoch", writer_epoch)
    call = WriterCall(pb.Request(delete_v2=delete), session_id, timeout, is_write=True, commit_id=commit_id)
    call.writer_epoch = delete.writer_epoch
    return call
