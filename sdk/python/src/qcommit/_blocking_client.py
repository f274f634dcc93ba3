"""The blocking client: an AsyncClient on a background event loop."""

import functools
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from ._async_client import DEFAULT_TIMEOUT, MAX_LIST_LIMIT, AsyncClient
from ._connector import TLSConfig
from ._loop_thread import run_coroutine
from ._results import SessionSummary

_P = ParamSpec("_P")
_T = TypeVar("_T")


def _wrap_method(
    method: Callable[Concatenate[AsyncClient, _P], Coroutine[Any, Any, _T]],
) -> Callable[Concatenate["Client", _P], _T]:
    @functools.wraps(method)
    def call_method(self: "Client", /, *args: _P.args, **kwargs: _P.kwargs) -> _T:
        return run_coroutine(method(self._async_client, *args, **kwargs))

    return call_method


def _wrap_iterator(
    method: Callable[Concatenate[AsyncClient, _P], AsyncIterator[_T]],
) -> Callable[Concatenate["Client", _P], Iterator[_T]]:
    @functools.wraps(method)
    def iterate_results(self: "Client", /, *args: _P.args, **kwargs: _P.kwargs) -> Iterator[_T]:
        iterator = method(self._async_client, *args, **kwargs)

        async def get_next() -> _T | None:
            return await anext(iterator, None)

        while (result := run_coroutine(get_next())) is not None:
            yield result

    return iterate_results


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

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    close = _wrap_method(AsyncClient.close)
    commit = _wrap_method(AsyncClient.commit)
    delete = _wrap_method(AsyncClient.delete)
    read = _wrap_method(AsyncClient.read)
    read_pages = _wrap_iterator(AsyncClient.read_pages)
    stat = _wrap_method(AsyncClient.stat)
    list = _wrap_method(AsyncClient.list)
    flush = _wrap_method(AsyncClient.flush)

    def list_all(self, prefix: str = "", *, timeout: float | None = None) -> Iterator[SessionSummary]:
        """Yield every session whose ID starts with `prefix`, sorted by ID. `timeout` applies to each page."""
        # Wrapping AsyncClient.list_all would switch threads for each session instead of each page.
        cursor = None
        while True:
            page = self.list(prefix, cursor=cursor, limit=MAX_LIST_LIMIT, timeout=timeout)
            yield from page.sessions
            if (cursor := page.cursor) is None:
                return
