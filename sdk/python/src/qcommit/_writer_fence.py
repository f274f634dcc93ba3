"""The writer epochs of an adapter."""

import functools
from collections.abc import Sequence

from ._async_client import AsyncClient
from ._errors import InvalidArgumentError
from ._results import CommitResult
from ._unknown_writes import run_after_unknown_write


class WriterFence:
    """Sends the writes of one adapter object, each with the epoch that it has acquired for the session, if any."""

    def __init__(self, client: AsyncClient) -> None:
        self.client = client
        self._epochs: dict[str, int] = {}

    def has_epoch(self, session_id: str) -> bool:
        return session_id in self._epochs

    async def acquire_epoch(
        self, session_id: str, expected_version: int | None = None, metadata: bytes | None = None
    ) -> int:
        """The caller must serialize the acquisitions of a session."""
        # A stalled run that shares the object would write with the new epoch too.
        if self.has_epoch(session_id):
            raise InvalidArgumentError(
                f"this object has already acquired the writer of session {session_id!r}; create one for each run"
            )
        result = await self.client.commit(
            session_id, acquire_writer=True, expected_version=expected_version, metadata=metadata
        )
        assert result.writer_epoch is not None
        self._epochs[session_id] = result.writer_epoch
        return result.writer_epoch

    async def commit(
        self,
        session_id: str,
        messages: Sequence[bytes] = (),
        *,
        expected_version: int | None = None,
        truncate_from: int | None = None,
        trim_before: int | None = None,
        metadata: bytes | None = None,
        ttl: float | None = None,
    ) -> CommitResult:
        write = functools.partial(
            self.client.commit,
            session_id,
            messages,
            expected_version=expected_version,
            truncate_from=truncate_from,
            trim_before=trim_before,
            metadata=metadata,
            ttl=ttl,
            writer_epoch=self._epochs.get(session_id),
        )
        return await run_after_unknown_write(self.client, session_id, expected_version, write)

    async def delete(self, session_id: str, expected_version: int | None = None) -> None:
        write = functools.partial(
            self.client.delete, session_id, expected_version=expected_version, writer_epoch=self._epochs.get(session_id)
        )
        await run_after_unknown_write(self.client, session_id, expected_version, write)
