"""The policies and the usage of prefixes. docs/tenants.md defines them."""

import time
from dataclasses import dataclass

from ._call import Call, StreamClass
from ._errors import InvalidArgumentError, OutcomeUnknownError, QCommitError, VersionConflictError
from ._executor import Executor
from .v1 import sessions_pb2 as pb


@dataclass(slots=True)
class Policy:
    """The restrictions of the sessions whose IDs start with `prefix`. 0 and False restrict nothing."""

    prefix: str
    retention: float
    """A session is deleted this many seconds after its last commit."""
    read_only: bool
    hold: bool
    max_bytes: int
    max_commits_per_s: int
    inherited: "list[Policy]"
    """The policies of shorter prefixes, which apply too."""


@dataclass(slots=True)
class Usage:
    """The sessions with a prefix, and the uncompressed size of their messages."""

    session_count: int
    size_bytes: int
    overhead_bytes: int
    """The sizes of the IDs and the metadata, plus 1 for each message. `max_bytes` also limits this."""
    damaged_session_count: int = 0
    """The sessions that `size_bytes` omits, because messages of unknown size are lost."""


def convert_policy(policy: pb.Policy) -> Policy:
    return Policy(
        policy.prefix,
        policy.retention_ms / 1000,
        policy.read_only,
        policy.hold,
        policy.max_bytes,
        policy.max_commits_per_s,
        [convert_policy(inherited) for inherited in policy.inherited],
    )


async def _execute_request(executor: Executor, request: pb.Request, prefix: str, timeout: float) -> pb.Response:
    # Any node can execute the request. Routing by the prefix spreads different prefixes over the nodes.
    return await executor.execute_call(Call(request, prefix, timeout, StreamClass.LARGE_READS, size=request.ByteSize()))


async def fetch_policy(executor: Executor, prefix: str, timeout: float) -> pb.Policy:
    request = pb.Request(get_policy=pb.GetPolicyRequest(prefix=prefix))
    return (await _execute_request(executor, request, prefix, timeout)).policy


async def fetch_usage(executor: Executor, prefix: str, timeout: float) -> Usage:
    request = pb.Request(get_usage=pb.GetUsageRequest(prefix=prefix))
    usage = (await _execute_request(executor, request, prefix, timeout)).usage
    return Usage(usage.session_count, usage.size_bytes, usage.overhead_bytes, usage.damaged_session_count)


async def change_policy(executor: Executor, change: pb.SetPolicyRequest, timeout: float) -> Policy:
    """Send `change` with the current revision, so that no delayed attempt can take effect after the call."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            current = await fetch_policy(executor, change.prefix, deadline - time.monotonic())
            change.expected_revision = current.revision
            request = pb.Request(set_policy=change)
            response = await _execute_request(executor, request, change.prefix, deadline - time.monotonic())
            return convert_policy(response.policy)
        except QCommitError as cause:
            if isinstance(cause, InvalidArgumentError) or not change.HasField("expected_revision"):
                raise
            if not isinstance(cause, VersionConflictError) or time.monotonic() >= deadline:
                raise OutcomeUnknownError(f"the change of the policy may take effect; repeat it: {cause}") from cause
