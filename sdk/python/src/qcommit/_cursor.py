"""A reader's position in a session. All SDKs, the command line and the HTTP API share its text form."""

import re
from collections.abc import Awaitable
from dataclasses import dataclass

from ._call import hash_session_id
from ._errors import HistoryChangedError, InvalidArgumentError, NotFoundError
from ._results import ReadPage
from ._validation import check_session_id, check_text

_CURSOR_PATTERN = re.compile(
    r"w1-([0-9a-f]{16})-(0(?=-0)|[1-9][0-9]{0,15})-(0|[1-9][0-9]{0,15})(?:-([0-9a-f]{16}))?(?:-v([1-9][0-9]{0,15}))?"
)


def format_cursor(session_id: str, page: ReadPage) -> str:
    """Return the position after `page`, from which any watch of the session can resume."""
    check_session_id(session_id)
    cursor = f"w1-{hash_session_id(session_id):016x}-{page.rewrite_version}-{page.next_index}"
    if page.cluster_id:
        cursor = f"{cursor}-{page.cluster_id:016x}"
    return f"{cursor}-v{page.known_version}" if page.known_version else cursor


@dataclass(slots=True)
class Position:
    """The state between two reads. `rewrite_version` and `next_index` are None before the first page.

    Both are 0 for a missing session, which any history that starts at index 0 continues.
    """

    session_id: str
    rewrite_version: int | None = None
    next_index: int | None = None
    cluster_id: int = 0
    known_version: int = 0

    def apply_cursor(self, cursor: str) -> None:
        match = _CURSOR_PATTERN.fullmatch(check_text("cursor", cursor))
        if match is None:
            raise InvalidArgumentError(f"cursor is {cursor[:100]!r}; expected the cursor of a watch")
        if int(match[1], 16) != hash_session_id(self.session_id):
            raise InvalidArgumentError(f"cursor {cursor!r} belongs to another session than {self.session_id!r}")
        self.rewrite_version, self.next_index = int(match[2]), int(match[3])
        self.cluster_id = int(match[4] or "0", 16)
        self.known_version = int(match[5] or match[2])

    async def receive_page(self, read: Awaitable[ReadPage]) -> ReadPage:
        """Move behind the result of `read`, or raise `HistoryChangedError` if it does not continue the last page."""
        try:
            page = await read
        except NotFoundError:
            self.record_absence()
            raise
        self.record_page(page)
        return page

    def record_absence(self) -> None:
        """Every message of a session that is created later is new."""
        if self.rewrite_version:
            raise HistoryChangedError(f"session {self.session_id!r} was deleted") from None
        self.rewrite_version = self.next_index = 0

    def record_page(self, page: ReadPage) -> None:
        if self.cluster_id and page.cluster_id not in (0, self.cluster_id):
            raise HistoryChangedError(
                f"session {self.session_id!r} was restored or replaced: "
                f"the cluster ID is {page.cluster_id:016x}, and was {self.cluster_id:016x}"
            )
        self.cluster_id = page.cluster_id or self.cluster_id
        if self.next_index is not None:
            is_rewritten = self.rewrite_version not in (0, page.rewrite_version) or page.first_index < self.next_index
            if is_rewritten and not page.truncated:
                raise HistoryChangedError(
                    f"session {self.session_id!r} was truncated, recreated or restored "
                    f"at version {page.rewrite_version}"
                )
            if page.first_index > self.next_index:
                raise HistoryChangedError(
                    f"messages {self.next_index} to {page.first_index - 1} of session {self.session_id!r} were trimmed"
                )
        self.rewrite_version, self.next_index = page.rewrite_version, page.next_index
        self.known_version = page.known_version or page.rewrite_version
