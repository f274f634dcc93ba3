"""The watches of a session and of a prefix."""

import contextlib
from collections.abc import AsyncGenerator

from ._cursor import Position, format_cursor
from ._errors import NotFoundError
from ._executor import Executor
from ._results import ChangePage, ReadPage, convert_changes, convert_page
from ._subscription import Subscription
from .v1 import sessions_pb2 as pb

_SESSION_PUSH_CREDIT = 256 << 10
_PREFIX_PUSH_CREDIT = 4 << 20
# A node of 0.4.0 has no subscriptions, and treats the request as a long poll of this many seconds.
_POLL_DURATION = 20


async def _receive_pages(
    executor: Executor, request: pb.Request, session_id: str, timeout: float
) -> AsyncGenerator[pb.Response | pb.Push, None]:
    """Yield the response to `request`, and then its pushes."""
    dispatcher = executor.get_dispatcher()
    subscription = Subscription(dispatcher.subscription_monitor, request, session_id, timeout)
    try:
        yield await executor.execute_call(subscription)
        # The dispatcher differs after a fork, and on another event loop.
        while executor.get_dispatcher() is dispatcher:
            # The queue of an ended read can hold messages that were deleted before the consumer's call.
            if not subscription.is_active and (request.HasField("read") or not subscription.pushes):
                return
            if not subscription.pushes:
                await executor.wait_for_push(subscription)
            if subscription.pushes:
                yield subscription.pushes.popleft()
    finally:
        subscription.release()


async def watch_session(
    executor: Executor, read: pb.ReadRequest, position: Position, timeout: float
) -> AsyncGenerator[ReadPage, None]:
    read.push_credit = _SESSION_PUSH_CREDIT
    metadata = None
    while True:
        if position.next_index is not None:
            read.ClearField("last_count")
            read.from_index = position.next_index
            read.known_version = position.known_version if read.with_truncations else 0
        results = _receive_pages(executor, pb.Request(read=read), read.session_id, timeout + read.wait_ms / 1000)
        try:
            async for result in results:
                is_subscribed = isinstance(result, pb.Push) or result.is_subscribed
                if (page := _record_page(read, position, result.read, is_subscribed)) is None:
                    continue
                if result.read.HasField("metadata") and result.read.metadata != metadata:
                    page.metadata = metadata = result.read.metadata
                is_closed, is_at_limit = page.closed and not page.has_more, 0 < read.limit <= len(page.messages)
                read.limit = max(0, read.limit - len(page.messages))
                if page.messages or page.truncated or page.metadata is not None or is_closed:
                    page.cursor = format_cursor(read.session_id, page)
                    yield page
                if is_closed or is_at_limit:
                    return
        except NotFoundError:
            _record_page(read, position, pb.ReadResponse(), is_subscribed=False)
        finally:
            await results.aclose()


def _record_page(
    read: pb.ReadRequest, position: Position, response: pb.ReadResponse, is_subscribed: bool
) -> ReadPage | None:
    """Advance `read` and `position`. Return None for a missing session."""
    read.after_version = response.version
    read.wait_ms = 0 if is_subscribed or response.has_more else _POLL_DURATION * 1000
    if response.version == 0:
        position.record_absence()
        return None
    page = convert_page(response, read.with_commit_times)
    page.truncated, page.known_version = response.truncated, response.known_version
    position.record_page(page)
    return page


async def watch_changes(
    executor: Executor, request: pb.WatchPrefixRequest, timeout: float
) -> AsyncGenerator[ChangePage, None]:
    request.push_credit = _PREFIX_PUSH_CREDIT
    while True:
        results = _receive_pages(executor, pb.Request(watch_prefix=request), request.prefix, timeout)
        async with contextlib.aclosing(results):
            async for result in results:
                request.cursor, request.skip_existing = result.watch_prefix.cursor, False
                yield convert_changes(result.watch_prefix)
