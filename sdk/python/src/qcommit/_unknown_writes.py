"""Keeps an adapter's write that has ended with an unknown outcome from taking effect after the client's next one.

Its request may still be in transit. So the next write first uses its commit ID for a request that changes no message,
after which a node refuses the delayed one. A compare-and-swap on an existing session needs no such step.
"""

from collections.abc import Awaitable, Callable
from typing import TypeVar
from weakref import WeakKeyDictionary

from ._async_client import AsyncClient
from ._conflicts import retry_on_conflict
from ._errors import CommitIDReusedError, NotFoundError, OutcomeUnknownError, SessionClosedError, UnavailableError

_MAX_SESSION_COUNT = 100_000
_T = TypeVar("_T")

# The commit ID of the last write by client and session ID, if its outcome is unknown.
_unknown_ids = WeakKeyDictionary[AsyncClient, dict[str, str]]()


async def run_after_unknown_write(
    client: AsyncClient, session_id: str, expected_version: int | None, write: Callable[[], Awaitable[_T]]
) -> _T:
    """The caller must run on the background loop, and serialize the writes of a session."""
    commit_ids = _unknown_ids.setdefault(client, {})
    if session_id in commit_ids:
        await _revoke_commit_id(client, session_id, commit_ids[session_id])
        commit_ids.pop(session_id, None)
    try:
        return await write()
    except OutcomeUnknownError as error:
        if error.commit_id and not expected_version:
            if len(commit_ids) == _MAX_SESSION_COUNT:
                del commit_ids[next(iter(commit_ids))]
            commit_ids[session_id] = error.commit_id
        raise


async def _revoke_commit_id(client: AsyncClient, session_id: str, commit_id: str) -> None:
    async def send_request() -> None:
        """Neither request can create or delete the session."""
        try:
            version = (await client.stat(session_id)).version
        except NotFoundError:
            await client.delete(session_id, commit_id=commit_id, expected_version=0)
        else:
            await client.commit(session_id, commit_id=commit_id, expected_version=version)

    try:
        await retry_on_conflict(send_request)
    except (CommitIDReusedError, SessionClosedError):
        pass
    except OutcomeUnknownError as error:
        if not error.is_expired:
            raise UnavailableError(
                f"the write was not sent, because an earlier write to session {session_id!r} can still take effect"
            ) from error
