"""The operations that involve every partition. The coroutines run on the dispatcher's loop."""

import asyncio
import math
import operator
import time
from collections.abc import Callable

from ._call import Call, StreamClass, hash_session_id
from ._dispatcher import Dispatcher
from ._results import ListPage, SessionSummary, convert_time
from ._router import HASH_COUNT
from ._validation import RECENT_CURSOR_MARKER
from .v1 import sessions_pb2 as pb

_MAX_CONCURRENT_CALL_COUNT = 128


class _FanOut:
    """All its calls share one deadline."""

    def __init__(self, dispatcher: Dispatcher, timeout: float) -> None:
        self._dispatcher = dispatcher
        self._timeout = timeout
        self._deadline = time.monotonic() + timeout

    async def visit_partitions(self, create_request: Callable[[range], pb.Request]) -> list[tuple[range, pb.Response]]:
        """Return responses that together cover every hash, each with the range that its request was for."""
        results: list[tuple[range, pb.Response]] = []
        remaining = [range(HASH_COUNT)]
        router = self._dispatcher.router

        async def run_worker(ranges: list[range]) -> None:
            while ranges:
                hashes = ranges.pop()
                response = await self._execute_request(create_request(hashes), hashes.start)
                results.append((hashes, response))
                next_hash = max(response.list_partition.last_hash, response.flush_partition.last_hash) + 1
                if next_hash < hashes.stop:
                    # The partition has split. The new map lets a later round visit its parts concurrently.
                    router.refresh_routes()
                    remaining.append(range(next_hash, hashes.stop))

        while remaining:
            ranges = [part for hashes in remaining for part in router.divide_range(hashes)]
            remaining.clear()
            workers = [asyncio.create_task(run_worker(ranges)) for _ in ranges[:_MAX_CONCURRENT_CALL_COUNT]]
            try:
                await asyncio.gather(*workers)
            finally:
                for worker in workers:
                    worker.cancel()
        return results

    async def _execute_request(self, request: pb.Request, first_hash: int) -> pb.Response:
        call = Call(request, "", self._timeout, StreamClass.LARGE_READS)
        call.session_hash, call.deadline = first_hash, self._deadline
        return await self._dispatcher.execute_call(call)


def create_flush_call(session_id: str, timeout: float) -> Call:
    return Call(_create_flush_request(hash_session_id(session_id)), session_id, timeout, StreamClass.LARGE_READS)


async def flush_partitions(dispatcher: Dispatcher, timeout: float) -> None:
    await _FanOut(dispatcher, timeout).visit_partitions(lambda hashes: _create_flush_request(hashes.start))


async def list_sessions(
    dispatcher: Dispatcher, query: pb.ListRequest, cursor: str, limit: int, timeout: float
) -> ListPage:
    fan_out = _FanOut(dispatcher, timeout)
    sessions: list[tuple[str, SessionSummary]] = []
    start_cursor = cursor
    while True:
        found, cursor, is_short = await _list_after(fan_out, query, cursor, limit - len(sessions))
        if query.order and cursor and len(found) < limit:
            # A page by recency is one round, because a session that changes between two would be in neither.
            found, cursor, is_short = await _list_after(fan_out, query, start_cursor, limit, min_limit=limit)
        sessions += found
        if len(sessions) > limit:
            sessions, cursor = sessions[:limit], sessions[limit - 1][0]
        if query.order and cursor:
            cursor = RECENT_CURSOR_MARKER + cursor
        if len(sessions) == limit or not cursor or is_short or query.order:
            return ListPage([session for _, session in sessions], cursor or None)


def _create_flush_request(first_hash: int) -> pb.Request:
    return pb.Request(flush_partition=pb.FlushPartitionRequest(first_hash=first_hash))


def _get_sort_key(session: pb.SessionSummary) -> str:
    return session.sort_prefix + session.session_id


async def _list_after(
    fan_out: _FanOut, query: pb.ListRequest, after_key: str, expected_count: int, min_limit: int = 0
) -> tuple[list[tuple[str, SessionSummary]], str, bool]:
    """Return about `expected_count` sessions with their sort keys, and the key up to which they are complete.

    That key is "" if there are no more. The third result is true if a partition has ended its scan there because of
    deleted sessions. Each partition is asked for at least `min_limit`.
    """

    def create_request(hashes: range) -> pb.Request:
        # IDs are spread evenly over the hashes, so a partition needs little more than its share.
        share = expected_count * (hashes.stop - hashes.start) / HASH_COUNT
        limit = min(max(int(share + 4 * math.sqrt(share)) + 8, min_limit), expected_count)
        request = pb.ListPartitionRequest(
            first_hash=hashes.start,
            prefix=query.prefix,
            order=query.order,
            after_session_id=after_key,
            limit=limit,
            accepts_short_page=True,
        )
        return pb.Request(list_partition=request)

    pages = [(hashes, response.list_partition) for hashes, response in await fan_out.visit_partitions(create_request)]
    # The order of code points equals the nodes' order of UTF-8 bytes.
    last_keys = (page.last_scanned_id or _get_sort_key(page.sessions[-1]) for _, page in pages if page.has_more)
    last_key = min(last_keys, default="")
    is_short = any(page.has_more and page.last_scanned_id == last_key for _, page in pages)
    sessions = []
    for hashes, page in pages:
        for session in page.sessions:
            session_id, key = session.session_id, _get_sort_key(session)
            if last_key and key > last_key:
                break
            # The partition can be wider than the range.
            if hashes.start <= hash_session_id(session_id) < hashes.stop:
                update_time = convert_time(session.update_time)
                summary = SessionSummary(session_id, session.version, update_time, session.metadata or None)
                sessions.append((key, summary))
    sessions.sort(key=operator.itemgetter(0))
    return sessions, last_key, is_short
