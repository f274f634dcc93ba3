"""With nested prefixes, the threads of two savers can have one session ID. Its first record names the actual one."""

from typing import NamedTuple

from .._errors import InvalidArgumentError
from ._chunks import Record

METADATA_START = b'{"langgraphPrefixSize":'


class ForeignThreadError(InvalidArgumentError):
    """The session of a thread belongs to a saver with another prefix."""


class ThreadOwner(NamedTuple):
    prefix: str
    escaped_thread_id: str

    def check_record(self, record: Record) -> None:
        """Accept a session that was copied to another ID."""
        match record.get("owner"):
            case [str(prefix), str(thread_id)] if prefix != self.prefix and prefix + thread_id == "".join(self):
                raise ForeignThreadError(
                    f"thread {self.escaped_thread_id!r} of prefix {self.prefix!r} has the session of thread "
                    f"{thread_id!r} of prefix {prefix!r}; use prefixes that do not start with each other"
                )

    def is_ambiguous(self) -> bool:
        """Report whether another prefix that ends with a slash can give a thread the same session ID."""
        name = "".join(self)
        return any(name[length - 1] == "/" for length in range(1, len(name)) if length != len(self.prefix))

    def check_unmarked_removal(self, owns_unmarked: bool) -> None:
        """Refuse to remove records from a session without an `owner` that may belong to another saver."""
        if self.is_ambiguous() and not owns_unmarked:
            raise InvalidArgumentError(
                f"thread {self.escaped_thread_id!r} has no readable owner, like those of SDK 0.3.0 or earlier, and may "
                f"belong to a saver with another prefix than {self.prefix!r}, so nothing was removed; pass "
                "owns_unmarked_threads=True to QCommitSaver if no other saver's prefix overlaps this one"
            )

    def encode_metadata(self) -> bytes:
        """Return the session's metadata. Unlike the first record, it is readable without the object store."""
        return METADATA_START + b"%d}" % len(self.prefix.encode())

    def mark_records(self, records: list[Record]) -> list[Record]:
        return [record | {"owner": self} for record in records[:1]] + records[1:]
