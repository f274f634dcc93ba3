"""The checkpointer's operations, shared by its blocking and asyncio methods.

Channel values are serialized on the caller's thread, and sessions are used on the background loop.
"""

from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Sequence
from typing import Any, TypeVar

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import (
    WRITES_IDX_MAP,
    ChannelVersions,
    Checkpoint,
    CheckpointMetadata,
    CheckpointTuple,
    get_checkpoint_metadata,
)
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer

from .._errors import HistoryChangedError, InvalidArgumentError
from .._executor import Executor
from .._process import get_process
from .._validation import check_unsigned
from . import _arguments as arguments
from ._chunks import ChunkEncoder, Record, SerializedValue
from ._guard import Dependency, get_root_dependencies, record_run_start
from ._log import ThreadLog, create_record
from ._reader import ThreadReader, get_delta_channels
from ._session import ThreadSession
from ._store import StorePool, ThreadWrite

_T = TypeVar("_T")


class Operations:
    def __init__(self, stores: StorePool, serde: SerializerProtocol, executor: Executor) -> None:
        self._executor = executor
        self._serde = serde
        cipher = None
        # Ciphertexts share no chunks, so the cipher is applied after the deduplication.
        if type(serde) is EncryptedSerializer:
            self._serde = serde.serde
            cipher = serde.cipher
        self._store = stores.get_store(cipher)

    async def get_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        thread_id, reader, record = await self._find_checkpoint(config)
        return reader.load_tuple(thread_id, record) if record else None

    async def get_delta_histories(self, config: RunnableConfig, channels: Sequence[str]) -> dict[str, Any]:
        for index, channel in enumerate(arguments.check_sequence("channels", channels)):
            arguments.check_string(f"channels[{index}]", channel)
        _, reader, record = await self._find_checkpoint(config)
        ancestors = reader.log.get_ancestors(record) if record else []
        return {channel: reader.load_delta_history(ancestors, channel) for channel in channels}

    async def list_tuples(
        self,
        config: RunnableConfig | None,
        metadata_filter: dict[str, Any] | None,
        before: RunnableConfig | None,
        limit: int | None,
    ) -> AsyncIterator[CheckpointTuple]:
        thread_id, namespace, checkpoint_id = arguments.parse_config({} if config is None else config)
        before_id = None if before is None else arguments.parse_config(before, "before").checkpoint_id
        expected_fields = {} if metadata_filter is None else arguments.check_mapping("filter", metadata_filter)
        if limit is not None and check_unsigned("limit", limit) == 0:
            return
        tuple_count = 0
        for listed_id in [thread_id] if thread_id else await self._run_in_background(self._store.list_threads()):
            reader = await self._read_thread(listed_id)
            for record in reader.list_checkpoints(namespace, checkpoint_id, before_id):
                metadata = reader.load_value(record["metadata"])
                if any(metadata.get(name) != value for name, value in expected_fields.items()):
                    continue
                yield reader.load_tuple(listed_id, record)
                tuple_count += 1
                if tuple_count == limit:
                    return

    async def put_checkpoint(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> RunnableConfig:
        fields = arguments.parse_config(config)
        thread_id = arguments.require_field("thread_id", fields.thread_id)
        namespace = fields.namespace or ""
        arguments.check_checkpoint(checkpoint)
        arguments.check_mapping("metadata", metadata)
        arguments.check_versions("new_versions", new_versions)
        channel_values = checkpoint["channel_values"]
        versions = {**checkpoint["channel_versions"], **new_versions}
        values = {name: self._serialize(value) for name, value in channel_values.items() if name in new_versions}
        inherited_channels = [name for name in channel_values if name in versions and name not in values]
        serialized_checkpoint = self._serialize({**checkpoint, "channel_values": {}})
        # get_checkpoint_metadata adds the fields of config, but removes null characters from those of metadata.
        serialized_metadata = self._serialize({**get_checkpoint_metadata(config, metadata), **metadata})
        delta_parent_id = fields.checkpoint_id if get_delta_channels(metadata) else None
        dependencies = get_root_dependencies(config, metadata) if namespace else []
        if fields.checkpoint_id is not None:
            is_required = bool(delta_parent_id or inherited_channels)
            dependencies.append(Dependency(namespace, fields.checkpoint_id, is_required))
        has_inherited_values = False
        is_history_pruned = False

        def encode_checkpoint(encoder: ChunkEncoder, log: ThreadLog) -> Record | None:
            nonlocal has_inherited_values, is_history_pruned
            has_inherited_values = all(log.has_value(namespace, name, versions[name]) for name in inherited_channels)
            is_history_pruned = delta_parent_id is not None and log.is_pruned(namespace, delta_parent_id)
            if not has_inherited_values or is_history_pruned:
                return None
            return create_record(
                "checkpoint",
                namespace,
                checkpoint["id"],
                parentId=fields.checkpoint_id,
                checkpoint=encoder.encode_value(serialized_checkpoint),
                metadata=encoder.encode_value(serialized_metadata),
                values=[
                    {"channel": name, "version": versions[name], "value": encoder.encode_value(value)}
                    for name, value in values.items()
                ],
            )

        await self._append_record(thread_id, ThreadWrite(checkpoint["id"], dependencies, encode_checkpoint))
        if is_history_pruned:
            raise HistoryChangedError(
                f"checkpoint {delta_parent_id} was pruned, and the delta channels of its child need it"
            )
        # If the parent was pruned during a run, the unchanged values must be stored again.
        if not has_inherited_values:
            return await self.put_checkpoint(config, checkpoint, metadata, versions)
        return arguments.create_config(thread_id, namespace, checkpoint["id"])

    async def put_writes(
        self, config: RunnableConfig, writes: Sequence[tuple[str, Any]], task_id: str, task_path: str
    ) -> None:
        fields = arguments.parse_config(config)
        thread_id = arguments.require_field("thread_id", fields.thread_id)
        checkpoint_id = arguments.require_field("checkpoint_id", fields.checkpoint_id)
        namespace = fields.namespace or ""
        arguments.check_writes(writes)
        arguments.check_string("task_id", task_id)
        arguments.check_string("task_path", task_path)
        serialized_writes = [(channel, self._serialize(value)) for channel, value in writes]

        def encode_writes(encoder: ChunkEncoder, _: ThreadLog) -> Record:
            entries = [
                {"writeIndex": WRITES_IDX_MAP.get(name, index), "channel": name, "value": encoder.encode_value(value)}
                for index, (name, value) in enumerate(serialized_writes)
            ]
            return create_record("writes", namespace, checkpoint_id, taskId=task_id, taskPath=task_path, writes=entries)

        if serialized_writes:
            dependencies = [Dependency(namespace, checkpoint_id)]
            await self._append_record(thread_id, ThreadWrite(checkpoint_id, dependencies, encode_writes))

    async def delete_thread(self, thread_id: str) -> None:
        arguments.check_thread_id("thread_id", thread_id)
        await self._use_session(thread_id, ThreadSession.delete_session)

    async def prune_threads(self, thread_ids: Sequence[str], strategy: str) -> None:
        for index, thread_id in enumerate(arguments.check_sequence("thread_ids", thread_ids)):
            arguments.check_thread_id(f"thread_ids[{index}]", thread_id)
        arguments.check_string("strategy", strategy)
        if strategy not in ("keep_latest", "delete"):
            raise InvalidArgumentError(f"strategy is {strategy!r}; expected 'keep_latest' or 'delete'")
        for thread_id in thread_ids:
            if strategy == "delete":
                await self.delete_thread(thread_id)
            else:
                await self._use_session(thread_id, self._retain_latest_records)

    async def _retain_latest_records(self, session: ThreadSession) -> None:
        await session.retain_records(lambda log: ThreadReader(log, self._serde).select_latest_records())

    async def _find_checkpoint(self, config: RunnableConfig) -> tuple[str, ThreadReader, Record | None]:
        fields = arguments.parse_config(config)
        thread_id = arguments.require_field("thread_id", fields.thread_id)
        reader = await self._read_thread(thread_id)
        record = reader.find_checkpoint(fields.namespace or "", fields.checkpoint_id)
        if not fields.namespace:
            record_run_start(config, record["checkpointId"] if record else None)
        return thread_id, reader, record

    async def _read_thread(self, thread_id: str) -> ThreadReader:
        return ThreadReader(await self._run_in_background(self._store.read_log(thread_id)), self._serde)

    async def _append_record(self, thread_id: str, write: ThreadWrite) -> None:
        await self._run_in_background(self._store.append_record(thread_id, write))

    async def _use_session(self, thread_id: str, operation: Callable[[ThreadSession], Awaitable[_T]]) -> _T:
        return await self._run_in_background(self._store.use_session(thread_id, operation))

    async def _run_in_background(self, coroutine: Coroutine[Any, Any, _T]) -> _T:
        return await self._executor.run_coroutine(coroutine, get_process().get_loop_thread().loop)

    def _serialize(self, value: object) -> SerializedValue:
        """Copy the bytes, because the serializer returns a caller's bytearray itself."""
        type_name, data = self._serde.dumps_typed(value)
        return type_name, bytes(data)
