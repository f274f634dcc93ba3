"""What each run of the OpenAI Agents SDK has read. Its writes are conditional on that.

Newer versions of the Agents SDK pass a `wrapper` that identifies the run. Version 0.10 and wrapping sessions pass none,
but the runner reads and writes in one `contextvars` context, and writes within a trace, also with tracing disabled.
"""

from collections.abc import Mapping
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any
from weakref import WeakKeyDictionary

from agents import AgentSpanData, RunContextWrapper, get_current_span, get_current_trace

from ._agent_history import History
from ._results import CommitResult

# Bounds the sessions of a long-lived task. A run reads one.
_MAX_CONTEXT_VIEW_COUNT = 16

Wrapper = RunContextWrapper[Any] | None


@dataclass
class RunView:
    """The state of a session at a run's last read or write. Each write of the run is a compare-and-swap on it."""

    version: int = 0
    rewrite_version: int = 0
    next_index: int = 0
    # Another caller has changed the items since the run's read, so the run must remove none.
    has_unread_changes: bool = False
    # The trace of the run's first append.
    trace: object = None
    # The last append has resumed the run. It precedes the span of the agent, and so do a wrapping session's next calls.
    is_resuming: bool = False
    # Such a session reads once. A second read starts another run.
    has_read_since_append: bool = False
    # The tool calls without a result in the run's last append, and those of its pause that this append has left open.
    pending_call_ids: set[str] = field(default_factory=set)
    # The control messages for the summary of the history that the run has cleared, until its next append.
    continuation: list[bytes] = field(default_factory=list)

    def continues_resumption(self) -> bool:
        return self.is_resuming and self.trace is get_current_trace()

    def is_rewritten(self, history: History) -> bool:
        """The run's own creation or truncation changes `rewrite_version` too, but not beyond its own version."""
        is_truncated = history.rewrite_version != self.rewrite_version and history.rewrite_version > self.version
        return self.version > 0 and (history.version < self.version or is_truncated)

    def apply_history(self, history: History) -> None:
        self.has_unread_changes |= self.is_rewritten(history) or history.next_index != self.next_index
        self.version, self.rewrite_version = history.version, history.rewrite_version
        self.next_index = history.next_index

    def record_write(self, result: CommitResult | History | None) -> None:
        """`result` is None after a delete."""
        self.version, self.next_index = (result.version, result.next_index) if result else (0, 0)


_context_views = ContextVar[Mapping[object, RunView]]("qcommit_run_views")


class RunViews:
    """The views of the runs of one session object. Call its methods in the context of the session's caller."""

    def __init__(self) -> None:
        self._views_by_wrapper = WeakKeyDictionary[RunContextWrapper[Any], RunView]()

    def record_read(self, history: History, wrapper: Wrapper) -> None:
        """Only a run's first read counts. Without `wrapper`, that is one outside the span of an agent."""
        view = self.find_view(wrapper)
        if view and (is_agent_call(wrapper) or (view.continues_resumption() and not view.has_read_since_append)):
            view.has_read_since_append = True
        else:
            view = RunView(history.version, history.rewrite_version, history.next_index)
        self._set_view(view, wrapper)

    def find_view(self, wrapper: Wrapper) -> RunView | None:
        return _context_views.get({}).get(self) if wrapper is None else self._views_by_wrapper.get(wrapper)

    def find_append_view(self, wrapper: Wrapper, is_resumed: bool) -> tuple[RunView, bool]:
        """Return the view of a run's append, and whether it is new, because the context has no read of that run."""
        view, trace = self.find_view(wrapper), get_current_trace()
        if view and (wrapper is not None or (view.trace in (None, trace) and not is_resumed)):
            view.trace, view.is_resuming = trace, False
            return view, False
        self._set_view(view := RunView(trace=trace, is_resuming=is_resumed and not is_agent_call(wrapper)), wrapper)
        return view, True

    def _set_view(self, view: RunView, wrapper: Wrapper) -> None:
        if wrapper is not None:
            self._views_by_wrapper[wrapper] = view
        entries = [entry for entry in _context_views.get({}).items() if entry[0] is not self]
        _context_views.set(dict([*entries, (self, view)][-_MAX_CONTEXT_VIEW_COUNT:]))


def is_run_call(wrapper: Wrapper) -> bool:
    """The runner stores its input within its trace, but before the span of the first agent."""
    return wrapper is not None or get_current_trace() is not None


def is_agent_call(wrapper: Wrapper) -> bool:
    span = get_current_span()
    return wrapper is not None or (span is not None and isinstance(span.span_data, AgentSpanData))
