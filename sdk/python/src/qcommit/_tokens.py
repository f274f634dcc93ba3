"""The token API. docs/security.md defines it."""

import secrets
import time
from dataclasses import dataclass, field
from datetime import datetime

from ._call import Call, StreamClass
from ._errors import OutcomeUnknownError, QCommitError, UnavailableError
from ._executor import Executor
from ._results import convert_time
from .v1 import sessions_pb2 as pb


@dataclass(slots=True)
class IssuedToken:
    """The cluster keeps only a digest of `token`, so it cannot be shown again."""

    token: str = field(repr=False)
    expiry_time: datetime | None


@dataclass(slots=True)
class TokenSummary:
    """The rights of a token. An empty `prefix` selects every session."""

    name: str
    role: str
    prefix: str
    expiry_time: datetime | None


def _convert_expiry(microseconds: int) -> datetime | None:
    return convert_time(microseconds) if microseconds else None


async def _execute_request(executor: Executor, request: pb.Request, name: str, timeout: float) -> pb.Response:
    # Any node can execute the request. Routing by the name spreads different tokens over the nodes.
    return await executor.execute_call(Call(request, name, timeout, StreamClass.LARGE_READS, size=request.ByteSize()))


async def issue_token(executor: Executor, issue: pb.IssueTokenRequest, timeout: float) -> IssuedToken:
    """All attempts have one `retry_secret`, so they return the same token."""
    issue.retry_secret = secrets.token_urlsafe(24)
    try:
        issued = (await _execute_request(executor, pb.Request(issue_token=issue), issue.name, timeout)).issue_token
    except (UnavailableError, OutcomeUnknownError) as cause:
        raise OutcomeUnknownError(f"token {issue.name!r} may exist; revoke it and issue it again: {cause}") from cause
    return IssuedToken(issued.token, _convert_expiry(issued.expiry_time))


async def revoke_token(executor: Executor, name: str, timeout: float) -> bool:
    """Name the token by its ID, so that no delayed attempt can revoke a later token with the same name."""
    deadline = time.monotonic() + timeout
    request = pb.Request(revoke_token=pb.RevokeTokenRequest(name=name, dry_run=True))
    found = (await _execute_request(executor, request, name, timeout)).revoke_token
    request = pb.Request(revoke_token=pb.RevokeTokenRequest(name=name, token_id=found.token_id))
    try:
        await _execute_request(executor, request, name, deadline - time.monotonic())
    except QCommitError as cause:
        raise OutcomeUnknownError(f"the revocation of token {name!r} is not confirmed; repeat it: {cause}") from cause
    return found.revoked


async def list_tokens(executor: Executor, timeout: float) -> list[TokenSummary]:
    tokens: list[TokenSummary] = []
    cursor = ""
    while True:
        request = pb.Request(list_tokens=pb.ListTokensRequest(cursor=cursor))
        page = (await _execute_request(executor, request, "", timeout)).list_tokens
        tokens += (TokenSummary(t.name, t.role, t.prefix, _convert_expiry(t.expiry_time)) for t in page.tokens)
        if not (cursor := page.cursor):
            return tokens
