"""The checkpointer's operations, shared by its blocking and asyncio methods.

Channel values are serialized on the caller's thread, and sessions are used on the background loop.
"""

from collections.abc import AsyncIterator, Coroutine, Sequence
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

from .._cancellation import run_to_completion
from .._errors import HistoryChangedError, InvalidArgumentError
from .._executor import BlockingExecutor, Executor
from .._process import get_process
from .._validation import check_unsigned
from . import _arguments as arguments
from ._chunks import ChunkEncoder, Record, SerializedValue
from ._conditions import NewCheckpoint
from ._guard import Dependency, ThreadGuard
from ._log import ThreadLog, create_record, get_key
from ._order import FOLLOWS_FIELD
from ._overlap import Creation, RunClock
from ._owner import ForeignThreadError
from ._prune import select_latest_records
from ._reader import ThreadReader
from ._run import GraphRun, attach_run, get_run, has_inherited_checkpoint_id, is_run_config
from ._session import ThreadSession
from ._store import StorePool, ThreadWrite
from ._versions import convert_versions, remove_padding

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
        fields = arguments.parse_config(config)
        thread_id = arguments.require_field("thread_id", fields.thread_id)
        namespace = fields.namespace or ""
        run = attach_run(config, thread_id)
        log, guard = await self._run_in_background(self._store.read_log(thread_id, run))
        reader = ThreadReader(log, self._serde)
        record = reader.find_checkpoint(namespace, fields.checkpoint_id)
        if run is None:
            guard.observe_read(log, namespace, fields.checkpoint_id, record)
        if record is None:
            # The run would start from an empty state, and store that as the latest one.
            needs_checkpoint = is_run_config(config) and not has_inherited_checkpoint_id(config)
            if needs_checkpoint and fields.checkpoint_id and namespace in reader.log.latest_checkpoints:
                raise _create_missing_checkpoint_error(thread_id, fields.checkpoint_id)
            return None
        if run:
            run.has_loaded_root |= namespace == ""
            writes = reader.log.get_writes(get_key(record))
            run.add_writes(get_key(record), [(write.task_id, write.write_index) for write in writes])
        return reader.load_tuple(thread_id, record)

    async def get_delta_histories(self, config: RunnableConfig, channels: Sequence[str]) -> dict[str, Any]:
        for index, channel in enumerate(arguments.check_sequence("channels", channels)):
            arguments.check_string(f"channels[{index}]", channel)
        fields = arguments.parse_config(config)
        thread_id = arguments.require_field("thread_id", fields.thread_id)
        reader = await self._read_thread(thread_id, None)
        record = reader.find_checkpoint(fields.namespace or "", fields.checkpoint_id)
        if record is None and fields.checkpoint_id:
            raise _create_missing_checkpoint_error(thread_id, fields.checkpoint_id)
        return reader.load_delta_histories(record, channels)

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
        if limit is not None and ((isinstance(limit, int) and limit < 0) or check_unsigned("limit", limit) == 0):
            return
        tuple_count = 0
        run = attach_run(config, thread_id) if config and thread_id and namespace else None
        for listed_id in [thread_id] if thread_id else await self._run_in_background(self._store.list_threads()):
            try:
                reader = await self._read_thread(listed_id, run)
            except ForeignThreadError:
                if thread_id:
                    raise
                continue
            # LangGraph starts a replayed subgraph from the result of this query, or from an empty state.
            if config and is_run_config(config) and namespace and before_id and limit == 1:
                if run and run.is_unstored_checkpoint(reader.log, before_id):
                    before_id = None
                else:
                    reader.check_replay(namespace, before_id)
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
        creation = Creation(checkpoint["id"])
        channel_values = checkpoint["channel_values"]
        versions = remove_padding({**checkpoint["channel_versions"], **new_versions})
        values = {name: self._serialize(value) for name, value in channel_values.items() if name in new_versions}
        inherited_channels = [name for name in channel_values if name in versions and name not in values]
        stored_checkpoint = convert_versions(checkpoint, remove_padding) | {"channel_values": {}}
        follows = tuple(sorted(stored_checkpoint.pop(FOLLOWS_FIELD, ()), reverse=True))
        serialized_checkpoint = self._serialize(stored_checkpoint)
        # get_checkpoint_metadata adds the fields of config, but removes null characters from those of metadata.
        serialized_metadata = self._serialize({**get_checkpoint_metadata(config, metadata), **metadata})
        child = NewCheckpoint(
            namespace,
            checkpoint["id"],
            fields.checkpoint_id,
            metadata,
            versions,
            inherited_channels,
            is_run_config(config),
            follows,
            creation,
        )
        run = get_run(config, thread_id)
        clock = run.clock if run else RunClock()
        has_inherited_values = False

        def find_missing_history(log: ThreadLog, guard: ThreadGuard) -> str | None:
            return child.find_missing_history(ThreadReader(log, self._serde), run, guard)

        def encode_checkpoint(encoder: ChunkEncoder, log: ThreadLog, guard: ThreadGuard) -> Record | None:
            nonlocal has_inherited_values
            has_inherited_values = child.has_inherited_values(log)
            if not has_inherited_values:
                return None
            return create_record(
                "checkpoint",
                namespace,
                checkpoint["id"],
                parentId=fields.checkpoint_id,
                **child.create_order_fields(log, run, guard, clock),
                checkpoint=encoder.encode_value(serialized_checkpoint),
                metadata=encoder.encode_value(serialized_metadata),
                values=[
                    {"channel": name, "version": versions[name], "value": encoder.encode_value(value)}
                    for name, value in values.items()
                ],
            )

        write = ThreadWrite(checkpoint["id"], run, child.get_dependencies, encode_checkpoint, find_missing_history)
        log = await self._append_record(thread_id, write)
        clock.observe_commit(log.get_checkpoint(namespace, checkpoint["id"]) or {}, creation)
        # If the parent was pruned during a run, the unchanged values must be stored again.
        if not has_inherited_values:
            return await self.put_checkpoint(config, checkpoint, metadata, versions)
        if run and fields.checkpoint_id:
            run.release_writes((namespace, fields.checkpoint_id))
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
        serialized_writes = [
            (WRITES_IDX_MAP.get(channel, index), channel, self._serialize(value))
            for index, (channel, value) in enumerate(writes)
        ]

        def encode_writes(encoder: ChunkEncoder, *_: object) -> Record:
            entries = [
                {"writeIndex": write_index, "channel": channel, "value": encoder.encode_value(value)}
                for write_index, channel, value in serialized_writes
            ]
            return create_record("writes", namespace, checkpoint_id, taskId=task_id, taskPath=task_path, writes=entries)

        if serialized_writes:
            key, run = (namespace, checkpoint_id), get_run(config, thread_id)
            write = ThreadWrite(checkpoint_id, run, lambda *_: [Dependency(*key)], encode_writes)
            await self._append_record(thread_id, write)
            if run:
                run.add_writes(key, [(task_id, write_index) for write_index, _, _ in serialized_writes])

    async def acquire_writer(self, thread_id: str) -> int:
        thread_id = arguments.parse_thread_id("thread_id", thread_id)
        return await self._run_write(self._store.use_session(thread_id, ThreadSession.acquire_writer))

    async def delete_thread(self, thread_id: str, owns_unmarked: bool) -> None:
        thread_id = arguments.parse_thread_id("thread_id", thread_id)
        await self._run_write(self._store.use_session(thread_id, lambda session: session.delete_session(owns_unmarked)))

    async def prune_threads(self, thread_ids: Sequence[str], strategy: str, owns_unmarked: bool) -> None:
        thread_ids = [
            arguments.parse_thread_id(f"thread_ids[{index}]", thread_id)
            for index, thread_id in enumerate(arguments.check_sequence("thread_ids", thread_ids))
        ]
        arguments.check_string("strategy", strategy)
        if strategy not in ("keep_latest", "delete"):
            raise InvalidArgumentError(f"strategy is {strategy!r}; expected 'keep_latest' or 'delete'")

        async def retain_latest_records(session: ThreadSession) -> None:
            await session.retain_records(self._select_latest_records, owns_unmarked)

        for thread_id in thread_ids:
            if strategy == "delete":
                await self.delete_thread(thread_id, owns_unmarked)
            else:
                await self._run_write(self._store.use_session(thread_id, retain_latest_records))

    def _select_latest_records(self, log: ThreadLog) -> list[Record]:
        return select_latest_records(ThreadReader(log, self._serde))

    async def _read_thread(self, thread_id: str, run: GraphRun | None) -> ThreadReader:
        log, _ = await self._run_in_background(self._store.read_log(thread_id, run))
        return ThreadReader(log, self._serde)

    async def _append_record(self, thread_id: str, write: ThreadWrite) -> ThreadLog:
        return await self._run_write(self._store.append_record(thread_id, write))

    async def _run_write(self, coroutine: Coroutine[Any, Any, _T]) -> _T:
        is_blocking = isinstance(self._executor, BlockingExecutor)
        return await (self._run_in_background(coroutine) if is_blocking else run_to_completion(coroutine))

    async def _run_in_background(self, coroutine: Coroutine[Any, Any, _T]) -> _T:
        return await self._executor.run_coroutine(coroutine, get_process().get_loop_thread().loop)

    def _serialize(self, value: object) -> SerializedValue:
        """Copy the bytes, because the serializer returns a caller's bytearray itself."""
        type_name, data = self._serde.dumps_typed(value)
        return type_name, bytes(data)


def _create_missing_checkpoint_error(thread_id: str, checkpoint_id: str) -> HistoryChangedError:
    return HistoryChangedError(
        f"thread {thread_id!r} has no checkpoint {checkpoint_id}; it was pruned, deleted or lost by a restore"
    )
