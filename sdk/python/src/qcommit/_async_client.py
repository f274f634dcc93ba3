"""The asyncio client."""

import functools
import math
import time
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from typing import Literal, Self

from ._call import MAX_SMALL_SIZE, Call, StreamClass
from ._credentials import Credentials, TLSConfig
from ._cursor import Position
from ._delete_prefix import delete_pages
from ._dispatcher import Dispatcher
from ._dispatcher_pool import DispatcherPool
from ._errors import InvalidArgumentError
from ._executor import Executor
from ._fanout import create_flush_call, flush_partitions, list_sessions
from ._results import (
    ChangePage,
    CommitResult,
    DeletePrefixResult,
    ListPage,
    ReadPage,
    SessionStat,
    SessionSummary,
    convert_commit,
    convert_page,
    convert_stat,
)
from ._validation import (
    check_commit_id,
    check_control_characters,
    check_flag,
    check_limit,
    check_messages,
    check_positive,
    check_seconds,
    check_session_id,
    check_text,
    check_timeout,
    check_unsigned,
    parse_endpoints,
    parse_list_cursor,
)
from ._watch import watch_changes, watch_session
from ._writer import AsyncWriter
from ._writer_acquisition import replace_shared_epoch
from ._writer_buffer import WriterLimits
from ._writes import add_writer_options, create_commit_call, create_delete_call, create_options
from .v1 import sessions_pb2 as pb

DEFAULT_TIMEOUT = 30.0
_MIN_TIMEOUT = 0.001
_MAX_WAIT = 60.0
_MAX_CURSOR_SIZE = 1 << 20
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
        acquire_writer: bool = False,
        writer_epoch: int | None = None,
        sequence: int | None = None,
        close: bool = False,
        ttl: float | None = None,
        timeout: float | None = None,
    ) -> CommitResult:
        """Truncate, append and trim atomically. Return when two replicas have synced the change.

        `expected_version` 0 requires that the session does not exist. If the task is canceled,
        the commit may still take effect. `metadata`, a JSON value, replaces that of the session, and b"" clears it.
        docs/writers.md defines the options from `acquire_writer` to `ttl`, which the writer object combines.
        """
        check_session_id(session_id)
        if commit_id is not None:
            check_commit_id(commit_id)
        messages, size = check_messages(messages)
        options = create_options(expected_version, truncate_from, trim_before, metadata, close, ttl)
        if acquire_writer is not False or writer_epoch is not None or sequence is not None:
            options = add_writer_options(options, acquire_writer, writer_epoch, sequence)
        call = create_commit_call(session_id, messages, size, options, self._get_timeout(timeout), commit_id)
        return convert_commit((await self._executor.execute_call(call)).commit)

    async def acquire_writer(
        self,
        session_id: str,
        messages: Sequence[bytes] = (),
        *,
        commit_id: str | None = None,
        expected_version: int | None = None,
        truncate_from: int | None = None,
        trim_before: int | None = None,
        metadata: bytes | None = None,
        ttl: float | None = None,
        max_in_flight_count: int = 4,
        max_buffered_bytes: int = 4 << 20,
        timeout: float | None = None,
    ) -> AsyncWriter:
        """Commit with `acquire_writer`, which fences the session's previous writer, and return the new one.

        `timeout` also bounds each commit of the writer. A `commit_id` yields one working writer at most: if it is
        repeated, the writer fails with `WriterFencedError`.
        """
        limits = WriterLimits(
            check_positive("max_in_flight_count", max_in_flight_count),
            check_positive("max_buffered_bytes", max_buffered_bytes),
            self._get_timeout(timeout),
        )
        deadline = time.monotonic() + limits.timeout
        acquisition = await self.commit(
            session_id,
            messages,
            commit_id=commit_id,
            expected_version=expected_version,
            truncate_from=truncate_from,
            trim_before=trim_before,
            metadata=metadata,
            acquire_writer=True,
            ttl=ttl,
            timeout=timeout,
        )
        failure = None
        if commit_id is not None:
            epoch, timeout = acquisition.writer_epoch, max(deadline - time.monotonic(), _MIN_TIMEOUT)
            replacement = self.commit(session_id, acquire_writer=True, writer_epoch=epoch, timeout=timeout)
            acquisition, failure = await replace_shared_epoch(acquisition, commit_id, replacement)
        return AsyncWriter(self._executor, session_id, acquisition, limits, failure)

    async def delete(
        self,
        session_id: str,
        *,
        commit_id: str | None = None,
        expected_version: int | None = None,
        writer_epoch: int | None = None,
        timeout: float | None = None,
    ) -> bool:
        """Delete the session. Return False if it did not exist."""
        check_session_id(session_id)
        check_commit_id(commit_id)
        call = create_delete_call(session_id, expected_version, writer_epoch, self._get_timeout(timeout), commit_id)
        return (await self._executor.execute_call(call)).delete.deleted

    async def delete_prefix(
        self, prefix: str, *, dry_run: bool = False, cursor: str | None = None, timeout: float | None = None
    ) -> DeletePrefixResult:
        """Delete, or with `dry_run` count, the sessions with a nonempty `prefix` that exist when the call starts.

        It is not atomic: once a session may have been deleted, every error is an `IncompleteDeleteError`. `cursor` is
        that error's, or the `start_cursor` of a dry run. `timeout` applies to each page of 1,000 sessions.
        """
        check_text("prefix", prefix)
        check_flag("dry_run", dry_run)
        if cursor is not None:
            check_text("cursor", cursor, _MAX_CURSOR_SIZE)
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
        return convert_page((await self._executor.execute_call(call)).read, with_commit_times)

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

    def watch(
        self,
        session_id: str,
        *,
        cursor: str | None = None,
        last_count: int | None = None,
        limit: int | None = None,
        with_commit_times: bool = False,
        with_metadata: bool = False,
        with_truncations: bool = False,
        timeout: float | None = None,
    ) -> AsyncGenerator[ReadPage, None]:
        """Yield pages like `read_pages`, and then each new commit's messages, until the session is closed.

        It waits for a missing session. To resume, pass the last page's `cursor`, which replaces `last_count`.
        A page is empty only if it reports `closed`, `metadata` or `truncated`.
        """
        check_session_id(session_id)
        read = pb.ReadRequest(
            session_id=session_id,
            limit=check_limit(limit),
            with_commit_times=bool(with_commit_times),
            with_metadata=check_flag("with_metadata", with_metadata),
            with_truncations=check_flag("with_truncations", with_truncations),
        )
        position = Position(session_id)
        if cursor is not None and cursor != "":
            position.apply_cursor(cursor)
        elif last_count is not None:
            read.last_count = check_unsigned("last_count", last_count)
        return watch_session(self._executor, read, position, self._get_timeout(timeout))

    def watch_prefix(
        self, prefix: str, *, cursor: str | None = None, skip_existing: bool = False, timeout: float | None = None
    ) -> AsyncGenerator[ChangePage, None]:
        """Yield the changes of the sessions whose ID starts with `prefix`, also deletes. A page can be empty.

        Without a `cursor`, it starts with the existing sessions, or with `skip_existing` at its first page.
        """
        request = pb.WatchPrefixRequest(
            prefix=check_text("prefix", prefix),
            cursor="" if cursor is None else check_text("cursor", cursor, _MAX_CURSOR_SIZE),
            skip_existing=check_flag("skip_existing", skip_existing),
        )
        return watch_changes(self._executor, request, self._get_timeout(timeout))

    async def stat(self, session_id: str, *, timeout: float | None = None) -> SessionStat:
        """Return the session's version, index range and metadata."""
        check_session_id(session_id)
        call = Call(pb.Request(stat=pb.StatRequest(session_id=session_id)), session_id, self._get_timeout(timeout))
        return convert_stat((await self._executor.execute_call(call)).stat)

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
