"""Keeps a run from storing history that its thread has lost, by a deletion or a restore, since the run read it.

Each record depends on checkpoints: pending writes on their own, and a checkpoint on its parent and, in a subgraph,
on the current checkpoint of the root graph. A missing dependency alone does not prove a loss, because LangGraph
stores checkpoints in the background and other records overtake them. So once a thread has lost a checkpoint, a
record waits for its dependencies. Those of a new run arrive, and those of a run that began before the loss do not.
"""

from collections.abc import Mapping
from contextvars import ContextVar
from typing import Any, NamedTuple

from langchain_core.runnables import RunnableConfig

from ._log import ThreadLog

# A record that depends on a lost ID beyond this count is refused after its wait instead of at once.
_MAX_LOST_ID_COUNT = 100
# The thread ID and the root checkpoint from which a run began. LangGraph copies the run's context to its subgraphs.
_run_start = ContextVar[tuple[str | None, str | None]]("run_start", default=(None, None))


class Dependency(NamedTuple):
    namespace: str
    checkpoint_id: str
    # The record builds on the checkpoint's values, so it waits even if this saver has seen no loss.
    is_required: bool = False


def record_run_start(config: RunnableConfig, checkpoint_id: str | None) -> None:
    """Call this in the caller's context, with the root checkpoint that it has read."""
    if _has_exit_durability(config):
        _run_start.set((config["configurable"]["thread_id"], checkpoint_id))


def get_root_dependencies(config: RunnableConfig, metadata: Mapping[str, Any]) -> list[Dependency]:
    """Return the dependency of a subgraph's checkpoint on the root graph, if there is one."""
    checkpoint_id = (metadata.get("parents") or {}).get("")
    # Such a run stores no root checkpoint before its end, so a subgraph cannot wait for one.
    if _has_exit_durability(config):
        thread_id, start_id = _run_start.get()
        checkpoint_id = start_id if thread_id == config["configurable"]["thread_id"] else None
    return [] if checkpoint_id is None else [Dependency("", checkpoint_id)]


def _has_exit_durability(config: RunnableConfig) -> bool:
    return config["configurable"].get("__pregel_durability") == "exit"


class ThreadGuard:
    """What one saver has seen of one thread. It is small, and outlives the thread's entry in the session cache."""

    def __init__(self) -> None:
        self._last_seen_keys: list[tuple[str, str]] = []
        self._lost_ids: set[str] = set()

    def observe_log(self, log: ThreadLog) -> None:
        for namespace, checkpoint_id in self._last_seen_keys:
            if not log.is_known(namespace, checkpoint_id):
                self.add_lost_id(checkpoint_id)
        self._last_seen_keys = log.get_last_keys()

    def add_lost_id(self, checkpoint_id: str) -> None:
        if len(self._lost_ids) < _MAX_LOST_ID_COUNT:
            self._lost_ids.add(checkpoint_id)

    def is_lost(self, dependency: Dependency) -> bool:
        return dependency.checkpoint_id in self._lost_ids

    def find_missing_dependencies(self, log: ThreadLog, dependencies: list[Dependency]) -> list[Dependency]:
        """Return the `dependencies` that must be stored before their record."""
        self.observe_log(log)
        checked = [dependency for dependency in dependencies if self._lost_ids or dependency.is_required]
        return [entry for entry in checked if not log.is_known(entry.namespace, entry.checkpoint_id)]
