"""Concurrency control for the adapters' read-modify-write operations."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from typing import TypeVar

from ._errors import HistoryChangedError, VersionConflictError

MAX_ATTEMPT_COUNT = 100
_MAX_RETRY_DELAY = 0.1
_T = TypeVar("_T")


async def retry_on_conflict(
    operation: Callable[[], Awaitable[_T]],
    max_attempt_count: int = MAX_ATTEMPT_COUNT,
    conflict_types: tuple[type[Exception], ...] = (VersionConflictError, HistoryChangedError),
) -> _T:
    """Repeat `operation` while it conflicts with other writers."""
    for attempt_count in range(1, max_attempt_count):
        try:
            return await operation()
        except conflict_types:
            await apply_backoff(attempt_count)
    return await operation()


async def apply_backoff(attempt_count: int) -> None:
    """Sleep for an exponentially growing time with jitter."""
    await asyncio.sleep(random.uniform(0, min(2**attempt_count, _MAX_RETRY_DELAY * 1000) / 1000))
