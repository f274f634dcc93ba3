"""Retries after backpressure, against a mock node that refuses every commit."""

import asyncio
import time

import pytest
from mock_node import MockNode, encode_frame

import qcommit


class RefusingNode(MockNode):
    """Answers each commit with `error`, or with a success while that is None."""

    def __init__(self, code):
        super().__init__()
        self.error = {"code": f"ERROR_CODE_{code}", "message": "refused", "retry_after_ms": 1}
        self.attempt_count = 0

    def receive_commit(self, writer, request):
        self.attempt_count += 1
        result = {"error": self.error} if self.error else {"commit": {}}
        writer.write(encode_frame(responses=[{"id": request.id, **result}]))


@pytest.mark.parametrize("code", ["BUFFER_FULL", "UNAVAILABLE"])
async def test_retries_are_limited_and_recover(code):
    async with RefusingNode(code) as node, qcommit.AsyncClient(node.address, timeout=120) as client:
        start_time = time.monotonic()
        commits = asyncio.gather(*(client.commit(str(index)) for index in range(300)))
        await asyncio.sleep(1.5)
        # 10 saved tokens, and a grant that stays at a few per interval.
        assert node.attempt_count <= 310 + 30 * (time.monotonic() - start_time)
        node.error = None
        assert len(await commits) == 300


@pytest.mark.parametrize("wait_on_overload", [False, True])
@pytest.mark.parametrize("code", ["BUFFER_FULL", "UNAVAILABLE"])
async def test_only_sustained_overload_is_shed(code, wait_on_overload):
    async with (
        RefusingNode(code) as node,
        qcommit.AsyncClient(node.address, timeout=120, wait_on_overload=wait_on_overload) as client,
    ):
        should_shed = code == "UNAVAILABLE" and not wait_on_overload
        tasks, deadline = [], time.monotonic() + (60 if should_shed else 1.6)
        while time.monotonic() < deadline and not any(task.done() for task in tasks):
            tasks += [asyncio.create_task(client.commit(f"{len(tasks)}/{index}")) for index in range(4)]
            await asyncio.sleep(0.03)
        node.error = None
        results = await asyncio.gather(*tasks, return_exceptions=True)
        errors = {repr(result) for result in results if isinstance(result, Exception)}
        assert errors == ({"UnavailableError('refused')"} if should_shed else set())
