"""Detects an exception that a signal handler has raised in the middle of a state change."""

import functools
from collections.abc import Callable
from typing import Protocol, TypeVar, TypeVarTuple


class _Interruptible(Protocol):
    def handle_interruption(self) -> None: ...


_Owner = TypeVar("_Owner", bound=_Interruptible)
_Arguments = TypeVarTuple("_Arguments")


def detect_interruption(method: Callable[[_Owner, *_Arguments], None]) -> Callable[[_Owner, *_Arguments], None]:
    """Decorate a method that raises nothing by itself."""

    @functools.wraps(method)
    def call_method(owner: _Owner, /, *arguments: *_Arguments) -> None:
        try:
            method(owner, *arguments)
        except BaseException:
            owner.handle_interruption()
            raise

    return call_method
