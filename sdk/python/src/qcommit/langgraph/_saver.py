"""The interface of `BaseCheckpointSaver`."""

from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import (
    BaseCheckpointSaver,
    ChannelVersions,
    Checkpoint,
    CheckpointMetadata,
    CheckpointTuple,
)
from langgraph.checkpoint.serde.base import SerializerProtocol

from .._async_client import AsyncClient
from .._blocking_client import Client, get_result, iterate_results
from .._errors import InvalidArgumentError
from .._executor import BlockingExecutor
from .._validation import check_control_characters, check_text, check_unsigned, create_type_error
from ._operations import Operations
from ._store import StorePool
from ._versions import create_next_version


class QCommitSaver(BaseCheckpointSaver[str]):
    """Stores each thread as one session, in which the bytes that its values share occur once.

    Each operation is atomic against other workers and crashes. Event loops, threads and forked processes can share a
    saver, with either kind of client. `cache_size` bounds the stored bytes of the threads that stay in memory.
    `owns_unmarked_threads` asserts that the threads under `prefix` that do not name their saver belong to this one.
    """

    def __init__(
        self,
        client: AsyncClient | Client,
        *,
        prefix: str = "langgraph/",
        serde: SerializerProtocol | None = None,
        cache_size: int = 64 << 20,
        owns_unmarked_threads: bool = False,
    ) -> None:
        if not isinstance(client, (AsyncClient, Client)):
            raise create_type_error("client", client, "qcommit.AsyncClient or qcommit.Client")
        check_control_characters("prefix", check_text("prefix", prefix))
        if serde is not None and not hasattr(serde, "dumps_typed") and not hasattr(serde, "dumps"):
            raise create_type_error("serde", serde, "a SerializerProtocol")
        if check_unsigned("cache_size", cache_size) == 0:
            raise InvalidArgumentError("cache_size is 0; expected a positive number of bytes")
        if not isinstance(owns_unmarked_threads, bool):
            raise create_type_error("owns_unmarked_threads", owns_unmarked_threads, "bool")
        super().__init__(serde=serde)
        self._owns_unmarked_threads = owns_unmarked_threads
        async_client = client._async_client if isinstance(client, Client) else client
        self._stores = StorePool(async_client, prefix, cache_size)
        self._executor = async_client._executor

    @property
    def _async_operations(self) -> Operations:
        return Operations(self._stores, self.serde, self._executor)

    @property
    def _blocking_operations(self) -> Operations:
        return Operations(self._stores, self.serde, BlockingExecutor(self._executor.dispatchers))

    def get_next_version(self, current: str | None, channel: None) -> str:
        return create_next_version(current)

    def acquire_writer(self, thread_id: str) -> int:
        """Make this saver the writer of a thread, and return the epoch. A saver does so only once for a thread.

        Once another writer has been acquired, its changes of the thread fail with `WriterFencedError`.
        """
        return get_result(self._blocking_operations.acquire_writer(thread_id))

    async def aacquire_writer(self, thread_id: str) -> int:
        return await self._async_operations.acquire_writer(thread_id)

    def get_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        return get_result(self._blocking_operations.get_tuple(config))

    async def aget_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        return await self._async_operations.get_tuple(config)

    def get_delta_channel_history(self, *, config: RunnableConfig, channels: Sequence[str]) -> Mapping[str, Any]:
        return get_result(self._blocking_operations.get_delta_histories(config, channels))

    async def aget_delta_channel_history(self, *, config: RunnableConfig, channels: Sequence[str]) -> Mapping[str, Any]:
        return await self._async_operations.get_delta_histories(config, channels)

    def list(
        self,
        config: RunnableConfig | None,
        *,
        filter: dict[str, Any] | None = None,
        before: RunnableConfig | None = None,
        limit: int | None = None,
    ) -> Iterator[CheckpointTuple]:
        return iterate_results(self._blocking_operations.list_tuples(config, filter, before, limit))

    def alist(
        self,
        config: RunnableConfig | None,
        *,
        filter: dict[str, Any] | None = None,
        before: RunnableConfig | None = None,
        limit: int | None = None,
    ) -> AsyncIterator[CheckpointTuple]:
        return self._async_operations.list_tuples(config, filter, before, limit)

    def put(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> RunnableConfig:
        return get_result(self._blocking_operations.put_checkpoint(config, checkpoint, metadata, new_versions))

    async def aput(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> RunnableConfig:
        return await self._async_operations.put_checkpoint(config, checkpoint, metadata, new_versions)

    def put_writes(
        self, config: RunnableConfig, writes: Sequence[tuple[str, Any]], task_id: str, task_path: str = ""
    ) -> None:
        get_result(self._blocking_operations.put_writes(config, writes, task_id, task_path))

    async def aput_writes(
        self, config: RunnableConfig, writes: Sequence[tuple[str, Any]], task_id: str, task_path: str = ""
    ) -> None:
        await self._async_operations.put_writes(config, writes, task_id, task_path)

    def delete_thread(self, thread_id: str) -> None:
        get_result(self._blocking_operations.delete_thread(thread_id, self._owns_unmarked_threads))

    async def adelete_thread(self, thread_id: str) -> None:
        await self._async_operations.delete_thread(thread_id, self._owns_unmarked_threads)

    def prune(self, thread_ids: Sequence[str], *, strategy: str = "keep_latest") -> None:
        """Keep each namespace's latest checkpoint, and those that a run needs to continue from it.

        The strategy "delete" deletes the threads. Each thread changes atomically.
        """
        get_result(self._blocking_operations.prune_threads(thread_ids, strategy, self._owns_unmarked_threads))

    async def aprune(self, thread_ids: Sequence[str], *, strategy: str = "keep_latest") -> None:
        await self._async_operations.prune_threads(thread_ids, strategy, self._owns_unmarked_threads)
