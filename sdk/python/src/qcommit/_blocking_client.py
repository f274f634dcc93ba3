"""The blocking client. It runs the methods of AsyncClient on the caller's thread, where they never suspend."""

import copy
import functools
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator, Sequence
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from ._async_client import DEFAULT_TIMEOUT, AsyncClient
from ._credentials import TLSConfig
from ._executor import BlockingExecutor
from ._writer import AsyncWriter

_P = ParamSpec("_P")
_T = TypeVar("_T")


def get_result(awaitable: Awaitable[_T]) -> _T:
    try:
        next(awaitable.__await__())
    except StopIteration as stop:
        result: _T = stop.value
        return result
    raise AssertionError(f"{awaitable} was suspended; expected it to await only a BlockingExecutor")


def iterate_results(iterator: AsyncIterator[_T]) -> Iterator[_T]:
    while True:
        try:
            result = get_result(anext(iterator))
        except StopAsyncIteration:
            return
        yield result


def _wrap_method(
    method: Callable[Concatenate[AsyncClient, _P], Coroutine[Any, Any, _T]],
) -> Callable[Concatenate["Client", _P], _T]:
    @functools.wraps(method)
    def call_method(self: "Client", /, *args: _P.args, **kwargs: _P.kwargs) -> _T:
        return get_result(method(self._inline_client, *args, **kwargs))

    return call_method


def _wrap_iterator(
    method: Callable[Concatenate[AsyncClient, _P], AsyncIterator[_T]],
) -> Callable[Concatenate["Client", _P], Iterator[_T]]:
    @functools.wraps(method)
    def call_method(self: "Client", /, *args: _P.args, **kwargs: _P.kwargs) -> Iterator[_T]:
        return iterate_results(method(self._inline_client, *args, **kwargs))

    return call_method


def _wrap_writer_method(
    method: Callable[Concatenate[AsyncWriter, _P], Coroutine[Any, Any, _T]],
) -> Callable[Concatenate["Writer", _P], _T]:
    @functools.wraps(method)
    def call_method(self: "Writer", /, *args: _P.args, **kwargs: _P.kwargs) -> _T:
        return get_result(method(self._inline_writer, *args, **kwargs))

    return call_method


def _wrap_acquisition(
    method: Callable[Concatenate[AsyncClient, _P], Coroutine[Any, Any, AsyncWriter]],
) -> Callable[Concatenate["Client", _P], "Writer"]:
    @functools.wraps(method)
    def call_method(self: "Client", /, *args: _P.args, **kwargs: _P.kwargs) -> "Writer":
        return Writer(get_result(method(self._inline_client, *args, **kwargs)))

    return call_method


class Writer:
    """The blocking form of `AsyncWriter`. `Client.acquire_writer` returns it. Threads can share it."""

    def __init__(self, inline_writer: AsyncWriter) -> None:
        self._inline_writer = inline_writer
        self.epoch, self.acquisition = inline_writer.epoch, inline_writer.acquisition

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        get_result(self._inline_writer.__aexit__(*exception_info))

    append = _wrap_writer_method(AsyncWriter.append)
    commit = _wrap_writer_method(AsyncWriter.commit)
    flush = _wrap_writer_method(AsyncWriter.flush)
    close_session = _wrap_writer_method(AsyncWriter.close_session)
    close = _wrap_writer_method(AsyncWriter.close)


class Client:
    """The blocking form of `AsyncClient`, with the same parameters and methods. Share it between threads."""

    def __init__(
        self,
        endpoints: str | Sequence[str],
        *,
        token: str | None = None,
        tls: TLSConfig | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> None:
        self._async_client = AsyncClient(endpoints, token=token, tls=tls, timeout=timeout)
        self._inline_client = copy.copy(self._async_client)
        self._inline_client._executor = BlockingExecutor(self._async_client._executor.dispatchers)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    close = _wrap_method(AsyncClient.close)
    acquire_writer = _wrap_acquisition(AsyncClient.acquire_writer)
    commit = _wrap_method(AsyncClient.commit)
    delete = _wrap_method(AsyncClient.delete)
    delete_prefix = _wrap_method(AsyncClient.delete_prefix)
    read = _wrap_method(AsyncClient.read)
    read_pages = _wrap_iterator(AsyncClient.read_pages)
    watch = _wrap_iterator(AsyncClient.watch)
    watch_prefix = _wrap_iterator(AsyncClient.watch_prefix)
    stat = _wrap_method(AsyncClient.stat)
    list = _wrap_method(AsyncClient.list)
    list_all = _wrap_iterator(AsyncClient.list_all)
    flush = _wrap_method(AsyncClient.flush)
