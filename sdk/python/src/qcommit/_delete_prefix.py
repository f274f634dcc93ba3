"""The requests of one prefix delete. A node selects and deletes the sessions of each."""

from ._call import Call, StreamClass
from ._errors import IncompleteDeleteError, QCommitError
from ._executor import Executor
from ._results import DeletePrefixResult
from .v1 import sessions_pb2 as pb


async def delete_pages(
    executor: Executor, prefix: str, cursor: str, dry_run: bool, timeout: float
) -> DeletePrefixResult:
    async def send_request(page_cursor: str, is_dry_run: bool) -> pb.DeletePrefixResponse:
        request = pb.DeletePrefixRequest(prefix=prefix, cursor=page_cursor, dry_run=is_dry_run)
        # Any node can execute the request. Routing by the prefix spreads different prefixes over the nodes.
        call = Call(
            pb.Request(delete_prefix=request), prefix, timeout, StreamClass.LARGE_READS, size=request.ByteSize()
        )
        return (await executor.execute_call(call)).delete_prefix

    # A dry run fixes the operation's start before any session is deleted, so that every request can be retried.
    cursor = (await send_request(cursor, True)).start_cursor
    total = DeletePrefixResult(0, 0, 0, cursor)
    continuation_cursor = cursor
    while cursor:
        # A continuation starts at the first page with a skipped session, so that its result has the whole count.
        if total.skipped_count == 0:
            continuation_cursor = cursor
        try:
            page = await send_request(cursor, dry_run)
        except QCommitError as cause:
            if dry_run:
                raise
            error = IncompleteDeleteError(
                f"the prefix delete is incomplete after at least {total.deleted_count} sessions: {cause}"
            )
            error.cursor = continuation_cursor
            raise error from cause
        total.matched_count += page.matched_count
        total.deleted_count += page.deleted_count
        total.skipped_count += page.skipped_count
        cursor = page.cursor
    return total
