"""Runs the calls of the conformance suite. test/sdkconformance/doc.go describes the protocol."""

import asyncio
import json
import re
import sys

import qcommit

writers = {}


async def call_writer(writer, call):
    if call["operation"] == "append":
        await writer.append(call["message"].encode())
    elif call["operation"] == "flush_writer":
        await writer.flush()
    else:
        await writer.close_session(call["message"].encode())


async def execute_call(client, call):
    session_id, timeout = call["session"], call["timeout_ms"] / 1000
    if call["operation"] == "read":
        wait = call.get("wait_ms", 0) / 1000
        page = await client.read(session_id, after_version=call.get("after_version"), wait=wait, timeout=timeout)
        return [message.decode() for message in page.messages]
    options = {"commit_id": call.get("commit_id"), "expected_version": call.get("expected_version"), "timeout": timeout}
    options |= {name: call[name] for name in ("acquire_writer", "writer_epoch", "sequence", "close") if name in call}
    if call["operation"] == "delete":
        await client.delete(session_id, **options)
    elif call["operation"] == "commit":
        await client.commit(session_id, [call["message"].encode()], **options)
    elif call["operation"] == "acquire_writer":
        writers[session_id] = await client.acquire_writer(session_id, timeout=timeout)
    else:
        await call_writer(writers[session_id], call)
    return []


def get_error_code(error):
    name = type(error).__name__.removesuffix("Error").replace("ID", "Id")
    return "_".join(re.findall("[A-Z][a-z]*", name)).lower()


async def print_result(client, call):
    try:
        result = {"messages": await execute_call(client, call)}
    except qcommit.QCommitError as error:
        result = {"error": get_error_code(error), "detail": str(error), "is_fenced": getattr(error, "is_fenced", False)}
    print(json.dumps({"id": call["id"], **result}), flush=True)


async def main():
    lines = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async with qcommit.AsyncClient(**json.loads(sys.argv[1])) as client, asyncio.TaskGroup() as tasks:
        async for line in lines:
            tasks.create_task(print_result(client, json.loads(line)))


asyncio.run(main())
