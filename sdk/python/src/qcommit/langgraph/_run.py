"""Keeps a run from storing history that its thread has lost, by a deletion or a restore, since the run read it.

A deletion loses the whole log and a restore a suffix, so a thread that has the last checkpoints that a run has seen
also has the earlier ones. Each write of a run is conditional on them, and never waits.
"""

from collections.abc import Iterable
from types import FunctionType
from weakref import WeakKeyDictionary

from langchain_core.runnables import RunnableConfig
from langchain_core.runnables.config import var_child_runnable_config

from ._log import ThreadLog
from ._order import CheckpointKey, Position
from ._overlap import RunClock

# The field of `configurable` that holds the run. LangGraph copies it to the configs of writes and subgraphs, and omits
# fields with this prefix from the configs that it streams.
_RUN_FIELD = "__pregel_qcommit_run"


class GraphRun:
    """The records that one invocation of a graph, with its subgraphs, has read or stored."""

    def __init__(self, thread_id: str) -> None:
        self.thread_id = thread_id
        # Why a write was refused. LangGraph continues after a failed background write, and must store nothing more.
        self.refusal_reason: str | None = None
        # The thread's last position at the run's first read. All checkpoints of the run follow it.
        self.start_position: Position | None = None
        self.generation: int | None = None
        self.clock = RunClock()
        self.has_loaded_root = False
        self._last_seen_keys: list[CheckpointKey] = []
        # The task IDs and write indexes, by the key of their checkpoint.
        self._write_keys: dict[CheckpointKey, set[tuple[str, int]]] = {}

    def observe_log(self, log: ThreadLog) -> None:
        """A lost checkpoint is never replaced, so that it also fails all later writes."""
        if self.start_position is None:
            self.start_position, self.generation = log.last_position, log.next_generation
        if self.find_lost_id(log) is None:
            self._last_seen_keys = log.get_last_keys()

    def find_lost_id(self, log: ThreadLog) -> str | None:
        return next((key[1] for key in self._last_seen_keys if not log.is_known(*key)), None)

    def is_unstored_checkpoint(self, log: ThreadLog, bound_id: str) -> bool:
        """Report whether this run created the bound of its replay, which then follows all stored checkpoints.

        The only other bounds are the root graph's checkpoint that the run loaded, and its parent.
        """
        return self.has_loaded_root and not log.is_referenced("", bound_id) and not log.find_checkpoints(None, bound_id)

    def add_writes(self, key: CheckpointKey, write_keys: Iterable[tuple[str, int]]) -> None:
        self._write_keys.setdefault(key, set()).update(write_keys)

    def release_writes(self, key: CheckpointKey) -> None:
        self._write_keys.pop(key, None)

    def has_lost_writes(self, log: ThreadLog, key: CheckpointKey) -> bool:
        expected_keys = self._write_keys.get(key, set()).copy()
        return bool(expected_keys - {(write.task_id, write.write_index) for write in log.get_writes(key)})


# For a `thread_id` that is not a str, LangGraph gives the saver a copy of the config that subgraphs do not inherit.
# They find their run by the `stream_writer` of the enclosing node, which each invocation of a graph creates.
_runs_by_writer = WeakKeyDictionary[FunctionType, GraphRun]()


def is_run_config(config: RunnableConfig) -> bool:
    """Report whether `config` belongs to an invocation of a graph, even if `get_run` does not know its run."""
    return _get_writer(config) is not None


def has_inherited_checkpoint_id(config: RunnableConfig) -> bool:
    """A graph that a node invokes on another thread inherits the ID of the enclosing thread's checkpoint."""
    fields = config["configurable"]
    return "__pregel_task_id" in fields and (fields.get("checkpoint_map") or {}).get("") == fields.get("checkpoint_id")


def get_run(config: RunnableConfig, thread_id: str) -> GraphRun | None:
    """Return the run to which `config` belongs, if it is known."""
    run: GraphRun | None = config["configurable"].get(_RUN_FIELD)
    return run if run and run.thread_id == thread_id else None


def attach_run(config: RunnableConfig, thread_id: str) -> GraphRun | None:
    """Like `get_run`, for a read in the caller's context. That of the outermost graph with a checkpointer starts a run.

    LangGraph adds a `stream_writer` to its own copy of a run's config, so a config without one is never modified.
    """
    writer = _get_writer(config)
    if writer is None:
        return None
    fields = config["configurable"]
    run: GraphRun | None = None
    if "__pregel_task_id" in fields and fields.get("__pregel_checkpointer") is not None:
        enclosing_writer = _get_writer(var_child_runnable_config.get() or {})
        run = fields.get(_RUN_FIELD) or _runs_by_writer.get(enclosing_writer or writer)
        if run is None:
            return None
    if run is None or run.thread_id != thread_id:
        run = GraphRun(thread_id)
    fields[_RUN_FIELD] = run
    _runs_by_writer.setdefault(writer, run)
    return run


def _get_writer(config: RunnableConfig) -> FunctionType | None:
    writer = getattr(config.get("configurable", {}).get("__pregel_runtime"), "stream_writer", None)
    return writer if isinstance(writer, FunctionType) else None
