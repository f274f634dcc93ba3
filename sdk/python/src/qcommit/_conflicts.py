"""Concurrency control for the adapters' read-modify-write operations."""

import asyncio
import random

_MAX_ATTEMPT_COUNT = 100
_MAX_RETRY_DELAY = 0.1


async def wait_before_retry(attempt_count: int, error: Exception) -> None:
    """Apply exponential backoff with jitter, or raise `error` after the last attempt."""
    if attempt_count == _MAX_ATTEMPT_COUNT:
        raise error
    await asyncio.sleep(random.uniform(0, min(0.001 * 2**attempt_count, _MAX_RETRY_DELAY)))
