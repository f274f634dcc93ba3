"""Keeps a canceled write of an adapter from taking effect after the caller's next operation."""

import asyncio
from collections.abc import Awaitable
from typing import TypeVar

_T = TypeVar("_T")


async def defer_cancellation(write: Awaitable[_T]) -> _T:
    """Propagate the caller's cancellation only when `write` has ended, as the frameworks' own stores do."""
    task = asyncio.ensure_future(write)
    cancellation = None
    while not task.done():
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError as error:
            cancellation = cancellation or error
    if cancellation:
        raise cancellation from None if task.cancelled() else task.exception()
    return task.result()
