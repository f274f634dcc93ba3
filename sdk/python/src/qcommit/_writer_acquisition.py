"""Gives each writer object an epoch that no other one has."""

import dataclasses
from collections.abc import Awaitable

from ._errors import OutcomeUnknownError, QCommitError, SessionClosedError, WriterFencedError
from ._results import CommitResult


async def replace_shared_epoch(
    acquisition: CommitResult, commit_id: str, replacement: Awaitable[CommitResult]
) -> tuple[CommitResult, QCommitError | None]:
    """Return a writer's acquisition, and its failure if it has failed from the start.

    Every call with the caller's `commit_id` gets the same `acquisition`. `replacement` acquires again on the condition
    of that epoch, and so succeeds for only one of those calls.
    """
    prefix = f"the acquisition with commit_id {commit_id!r} is stored, but"
    try:
        result = await replacement
    except (WriterFencedError, SessionClosedError) as error:
        return acquisition, type(error)(f"{prefix} has no writer any more: {error}")
    except QCommitError as error:
        exception = OutcomeUnknownError(f"{prefix} its writer has not started: {error}")
        exception.commit_id = commit_id
        raise exception from error
    return dataclasses.replace(result, first_index=min(result.first_index, acquisition.first_index)), None
