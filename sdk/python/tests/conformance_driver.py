"""Runs the calls of the conformance suite. test/sdkconformance/doc.go describes the protocol."""

import asyncio
import contextlib
import json
import re
import sys

import qcommit

writers = {}


async def call_writer(writer, call):
    if call["operation"] == "append":
        await writer.append(call["message"].encode())
    elif call["operation"] == "commit_metadata":
        await writer.commit(metadata=call["message"].encode())
    elif call["operation"] == "flush_writer":
        await writer.flush()
    else:
        await writer.close_session(call["message"].encode())


async def watch_session(client, call, messages):
    options = {name: call[name] for name in ("cursor", "with_metadata", "with_truncations") if name in call}
    async for page in client.watch(call["session"], timeout=call["timeout_ms"] / 1000, **options):
        messages += [f"truncate {page.first_index}"] * page.truncated
        messages += [] if page.metadata is None else [f"metadata {page.metadata.decode()}"]
        messages += [message.decode() for message in page.messages]
        messages += ["closed"] * (page.closed and not page.has_more)


async def watch_prefix(client, call, messages):
    options = {"skip_existing": call.get("skip_existing", False), "timeout": call["timeout_ms"] / 1000}
    async with contextlib.aclosing(client.watch_prefix(call["session"], **options)) as pages:
        async for page in pages:
            messages += [f"{'deleted' if change.deleted else 'changed'} {change.session_id}" for change in page.changes]
            if len(messages) >= call["limit"]:
                return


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
        writers[session_id] = await client.acquire_writer(session_id, commit_id=call.get("commit_id"), timeout=timeout)
    else:
        await call_writer(writers[session_id], call)
    return []


def get_error_code(error):
    name = type(error).__name__.removesuffix("Error").replace("ID", "Id")
    return "_".join(re.findall("[A-Z][a-z]*", name)).lower()


async def print_result(client, call):
    messages, result = [], {}
    try:
        if watch := {"watch": watch_session, "watch_prefix": watch_prefix}.get(call["operation"]):
            await watch(client, call, messages)
        else:
            messages = await execute_call(client, call)
    except qcommit.QCommitError as error:
        result = {"error": get_error_code(error), "detail": str(error), "is_fenced": getattr(error, "is_fenced", False)}
    print(json.dumps({"id": call["id"], "messages": messages, **result}), flush=True)


async def main():
    lines = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async with qcommit.AsyncClient(**json.loads(sys.argv[1])) as client, asyncio.TaskGroup() as tasks:
        async for line in lines:
            tasks.create_task(print_result(client, json.loads(line)))


asyncio.run(main())
