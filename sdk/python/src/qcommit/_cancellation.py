"""Keeps a canceled write of an adapter from taking effect after the caller's next operation."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

from ._process import get_process

_T = TypeVar("_T")


async def run_to_completion(write: Coroutine[Any, Any, _T]) -> _T:
    """Propagate the caller's cancellation only when `write` has ended, as the frameworks' own stores do.

    It runs on the background loop, because the end of `asyncio.run` cancels every task of the caller's loop.
    """
    future = asyncio.wrap_future(asyncio.run_coroutine_threadsafe(write, get_process().get_loop_thread().loop))
    cancellation = None
    while not future.done():
        try:
            await asyncio.wait([future])
        except asyncio.CancelledError as error:
            cancellation = cancellation or error
    if cancellation:
        raise cancellation from None if future.cancelled() else future.exception()
    return future.result()
