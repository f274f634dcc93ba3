"""A checkpointer for LangGraph. It needs the `langgraph` extra."""

from ._saver import QCommitSaver

__all__ = ["QCommitSaver"]
