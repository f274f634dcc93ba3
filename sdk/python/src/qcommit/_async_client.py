"""The asyncio client."""

import functools
import math
from collections.abc import AsyncIterator, Sequence
from typing import Literal, Self

from ._call import MAX_SMALL_SIZE, Call, StreamClass
from ._credentials import Credentials, TLSConfig
from ._cursor import Position, format_cursor
from ._delete_prefix import delete_pages
from ._dispatcher import Dispatcher
from ._dispatcher_pool import DispatcherPool
from ._errors import InvalidArgumentError, NotFoundError
from ._executor import Executor
from ._fanout import create_flush_call, flush_partitions, list_sessions
from ._payload import compress_messages
from ._results import CommitResult, DeletePrefixResult, ListPage, ReadPage, SessionStat, SessionSummary, convert_time
from ._validation import (
    check_commit_id,
    check_control_characters,
    check_limit,
    check_messages,
    check_metadata,
    check_seconds,
    check_session_id,
    check_text,
    check_timeout,
    check_unsigned,
    create_type_error,
    parse_endpoints,
    parse_list_cursor,
)
from .v1 import sessions_pb2 as pb

DEFAULT_TIMEOUT = 30.0
_MAX_WAIT = 60.0
_WATCH_POLL_DURATION = 20.0
_MAX_DELETE_CURSOR_SIZE = 1 << 20
# A read of at most this many messages is expected to fit in MAX_SMALL_SIZE.
_MAX_SMALL_READ_COUNT = 32
_DEFAULT_LIST_LIMIT = 1000
MAX_LIST_LIMIT = 10_000
_LIST_ORDERS = {"id": pb.LIST_ORDER_UNSPECIFIED, "recent": pb.LIST_ORDER_RECENT}


class AsyncClient:
    """A client for asyncio. Share it between tasks, event loops and threads: it batches concurrent requests.

    `endpoints` holds the "host:port" of some nodes, as a sequence or separated by commas; the others
    are discovered. `timeout` bounds a request with its retries, in seconds. Connections open on first use.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        *,
        token: str | None = None,
        tls: TLSConfig | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> None:
        addresses, credentials = parse_endpoints(endpoints), Credentials(token, tls)
        dispatchers = DispatcherPool(lambda loop: Dispatcher(loop, addresses, credentials))
        self._executor = Executor(dispatchers)
        self._timeout = check_timeout(timeout, ValueError)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Fail the incomplete requests and close the connections."""
        await self._executor.close()

    async def commit(
        self,
        session_id: str,
        messages: Sequence[bytes] = (),
        *,
        commit_id: str | None = None,
        expected_version: int | None = None,
        truncate_from: int | None = None,
        trim_before: int | None = None,
        metadata: bytes | None = None,
        timeout: float | None = None,
    ) -> CommitResult:
        """Truncate, append and trim atomically. Return when two replicas have synced the change.

        `expected_version` 0 requires that the session does not exist. If the task is canceled,
        the commit may still take effect. `metadata`, a JSON value, replaces that of the session, and b"" clears it.
        """
        check_session_id(session_id)
        if commit_id is not None:
            check_commit_id(commit_id)
        messages, size = check_messages(messages)
        size += 4 * len(messages)
        request = None
        if expected_version is not None or truncate_from is not None or trim_before is not None:
            request = _create_commit_options(expected_version, truncate_from, trim_before)
        if metadata is not None:
            request = request or pb.Request()
            request.commit.metadata = check_metadata(metadata)
            size += len(metadata)
        stream_class = StreamClass.SMALL
        if size >= MAX_SMALL_SIZE:
            stream_class = StreamClass.LARGE_WRITES
            if payload := compress_messages(messages):
                request = request or pb.Request()
                request.commit.payload, messages, size = payload, (), len(payload)
        call = Call(request, session_id, self._get_timeout(timeout), stream_class, True, commit_id, messages, size)
        result = (await self._executor.execute_call(call)).commit
        return CommitResult(result.version, result.first_index, result.next_index, convert_time(result.commit_time))

    async def delete(
        self,
        session_id: str,
        *,
        commit_id: str | None = None,
        expected_version: int | None = None,
        timeout: float | None = None,
    ) -> bool:
        """Delete the session. Return False if it did not exist."""
        check_session_id(session_id)
        check_commit_id(commit_id)
        request = pb.Request(delete=pb.DeleteRequest(session_id=session_id))
        if expected_version is not None:
            request.delete.expected_version = check_unsigned("expected_version", expected_version)
        call = Call(request, session_id, self._get_timeout(timeout), is_write=True, commit_id=commit_id)
        return (await self._executor.execute_call(call)).delete.deleted

    async def delete_prefix(
        self, prefix: str, *, dry_run: bool = False, cursor: str | None = None, timeout: float | None = None
    ) -> DeletePrefixResult:
        """Delete, or with `dry_run` count, the sessions with a nonempty `prefix` that exist when the call starts.

        It is not atomic: once a session may have been deleted, every error is an `IncompleteDeleteError`. `cursor` is
        that error's, or the `start_cursor` of a dry run. `timeout` applies to each page of 1,000 sessions.
        """
        check_text("prefix", prefix)
        if not isinstance(dry_run, bool):
            raise create_type_error("dry_run", dry_run, "bool")
        if cursor is not None:
            check_text("cursor", cursor, _MAX_DELETE_CURSOR_SIZE)
        return await delete_pages(self._executor, prefix, cursor or "", dry_run, self._get_timeout(timeout))

    async def read(
        self,
        session_id: str,
        *,
        from_index: int | None = None,
        last_count: int | None = None,
        limit: int | None = None,
        after_version: int | None = None,
        wait: float = 0.0,
        with_commit_times: bool = False,
        timeout: float | None = None,
    ) -> ReadPage:
        """Return one page of about 4 MiB at most.

        With `after_version`, first wait up to `wait` seconds (at most 60, added to the timeout) for the
        session's version to differ from it. `after_version` 0 waits for the session to be created.
        """
        if not 0 <= check_seconds("wait", wait) <= _MAX_WAIT:
            raise InvalidArgumentError(f"wait is {wait}; expected 0 to {_MAX_WAIT:g} seconds")
        check_session_id(session_id)
        read = pb.ReadRequest(session_id=session_id, limit=check_limit(limit), wait_ms=math.ceil(wait * 1000))
        if with_commit_times:
            read.with_commit_times = True
        if from_index is not None:
            read.from_index = check_unsigned("from_index", from_index)
        if last_count is not None:
            read.last_count = check_unsigned("last_count", last_count)
        if after_version is not None:
            read.after_version = check_unsigned("after_version", after_version)
        stream_class = StreamClass.LARGE_READS
        if not wait and 0 < (read.limit or read.last_count) <= _MAX_SMALL_READ_COUNT:
            # The dispatcher repeats the read on the other stream if it exceeds the limit.
            stream_class, read.size_limit = StreamClass.SMALL, MAX_SMALL_SIZE
        call = Call(pb.Request(read=read), session_id, self._get_timeout(timeout) + wait, stream_class)
        page = (await self._executor.execute_call(call)).read
        result = ReadPage(
            page.messages[:], page.first_index, page.next_index, page.version, page.has_more, page.rewrite_version
        )
        result.cluster_id = page.cluster_id
        if with_commit_times:
            result.commit_times = [convert_time(commit_time) for commit_time in page.commit_times]
        return result

    async def read_pages(
        self,
        session_id: str,
        *,
        from_index: int | None = None,
        last_count: int | None = None,
        limit: int | None = None,
        with_commit_times: bool = False,
        timeout: float | None = None,
    ) -> AsyncIterator[ReadPage]:
        """Yield pages that form one contiguous history, or raise `HistoryChangedError`.

        `last_count` and `limit` apply to all pages together, and `timeout` to each.
        """
        read_page = functools.partial(self.read, session_id, with_commit_times=with_commit_times, timeout=timeout)
        position = Position(session_id)
        page = await position.receive_page(read_page(from_index=from_index, last_count=last_count, limit=limit))
        remaining_count = min((count for count in (last_count, limit) if count is not None), default=None)
        while True:
            has_more = page.has_more
            if remaining_count is not None:
                remaining_count -= len(page.messages)
            yield page
            if not has_more or remaining_count == 0:
                return
            page = await position.receive_page(read_page(from_index=position.next_index, limit=remaining_count))

    async def watch(
        self,
        session_id: str,
        *,
        cursor: str | None = None,
        last_count: int | None = None,
        limit: int | None = None,
        with_commit_times: bool = False,
        timeout: float | None = None,
    ) -> AsyncIterator[ReadPage]:
        """Yield nonempty pages like `read_pages`, and then each new commit's messages. Wait for a missing session.

        To resume, pass the last page's `cursor`, which replaces `last_count`.
        """
        check_session_id(session_id)
        position = Position(session_id)
        if cursor is not None and cursor != "":
            position.apply_cursor(cursor)
            last_count = None
        read_page = functools.partial(self.read, session_id, with_commit_times=with_commit_times, timeout=timeout)
        read = read_page(from_index=position.next_index, last_count=last_count, limit=limit)
        while True:
            try:
                page = await position.receive_page(read)
            except NotFoundError:
                # Every message of a session that is created later is new.
                position.rewrite_version = position.next_index = 0
                read = read_page(limit=limit, after_version=0, wait=_WATCH_POLL_DURATION)
                continue
            version, wait = page.version, 0.0 if page.has_more else _WATCH_POLL_DURATION
            if limit is not None:
                limit -= len(page.messages)
            if page.messages:
                page.cursor = format_cursor(session_id, page)
                yield page
            if limit == 0:
                return
            read = read_page(from_index=position.next_index, limit=limit, after_version=version, wait=wait)

    async def stat(self, session_id: str, *, timeout: float | None = None) -> SessionStat:
        """Return the session's version, index range and metadata."""
        check_session_id(session_id)
        call = Call(pb.Request(stat=pb.StatRequest(session_id=session_id)), session_id, self._get_timeout(timeout))
        stat = (await self._executor.execute_call(call)).stat
        return SessionStat(
            stat.version,
            stat.first_index,
            stat.next_index,
            convert_time(stat.update_time),
            stat.flushed,
            stat.metadata or None,
        )

    async def list(
        self,
        prefix: str = "",
        *,
        order: Literal["id", "recent"] = "id",
        cursor: str | None = None,
        limit: int | None = None,
        timeout: float | None = None,
    ) -> ListPage:
        """Return one page of the sessions whose ID starts with `prefix`. `limit` is 1,000 by default.

        The order "recent" starts with the most recently updated session.
        """
        if check_text("order", order) not in _LIST_ORDERS:
            raise InvalidArgumentError(f"order is {order!r}; expected 'id' or 'recent'")
        limit = check_limit(limit)
        if limit > MAX_LIST_LIMIT:
            raise InvalidArgumentError(f"limit is {limit}; expected at most {MAX_LIST_LIMIT}")
        after_key = "" if cursor is None else parse_list_cursor(cursor, order == "recent")
        check_text("prefix", prefix)
        query = pb.ListRequest(prefix=prefix, order=_LIST_ORDERS[order])
        return await self._executor.run_function(
            list_sessions, query, after_key, limit or _DEFAULT_LIST_LIMIT, self._get_timeout(timeout)
        )

    async def list_all(self, prefix: str = "", *, timeout: float | None = None) -> AsyncIterator[SessionSummary]:
        """Yield every session whose ID starts with `prefix`, sorted by ID. `timeout` applies to each page."""
        cursor = None
        while True:
            page = await self.list(prefix, cursor=cursor, limit=MAX_LIST_LIMIT, timeout=timeout)
            for session in page.sessions:
                yield session
            if (cursor := page.cursor) is None:
                return

    async def flush(self, session_id: str | None = None, *, timeout: float | None = None) -> None:
        """Return when the earlier acknowledged changes of one session, or of all, are in the bucket."""
        if session_id is None:
            await self._executor.run_function(flush_partitions, self._get_timeout(timeout))
            return
        if not check_text("session_id", session_id):
            raise InvalidArgumentError("session_id is empty; pass None to flush all sessions")
        check_control_characters("session_id", session_id)
        await self._executor.execute_call(create_flush_call(session_id, self._get_timeout(timeout)))

    def _get_timeout(self, timeout: float | None) -> float:
        return self._timeout if timeout is None else check_timeout(timeout, InvalidArgumentError)


def _create_commit_options(
    expected_version: int | None, truncate_from: int | None, trim_before: int | None
) -> pb.Request:
    request = pb.Request()
    if expected_version is not None:
        request.commit.expected_version = check_unsigned("expected_version", expected_version)
    if truncate_from is not None:
        request.commit.truncate_from = check_unsigned("truncate_from", truncate_from)
    if trim_before is not None:
        request.commit.trim_before = check_unsigned("trim_before", trim_before)
    return request
