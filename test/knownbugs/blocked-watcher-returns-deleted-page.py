"""The consumer of a watch blocks its event loop for 5 s, while a message is committed and its session is deleted.
With --control, it awaits a timer instead."""

import time

from harness.scenario import start_cluster, start_program
from harness.workspace import IS_CONTROL, get_variant, run_script

SOURCES = {
    "typescript": """
import { execSync } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";
const pages = (await qcommit.QcommitClient.connect({ endpoints: args[0].split(",") })).watch("chat/1");
await pages.next();
await sleep(200);
console.log("ready");
if (args[1] === "True") await sleep(5000);
else execSync("sleep 5");
console.log(await pages.next().then((page) => String(Buffer.concat(page.value.messages)), (error) => error.name));
""",
    "python": """
import asyncio, time
async def main():
    async with qcommit.AsyncClient(args[0]) as client:
        pages = client.watch("chat/1")
        await anext(pages)
        await asyncio.sleep(0.2)
        print("ready", flush=True)
        await asyncio.sleep(5) if args[1] == "True" else time.sleep(5)
        try:
            print((await anext(pages)).messages, flush=True)
        except qcommit.HistoryChangedError as error:
            print(type(error).__name__, flush=True)
asyncio.run(main())
""",
}


def run_scenario(workspace):
    cluster, language = start_cluster(workspace), get_variant("typescript", "python")
    cluster.commit_messages("chat/1", ["hello"])
    process = start_program(workspace, language, SOURCES[language], cluster.get_endpoints(), IS_CONTROL)
    assert process.stdout.readline() == "ready\n"
    cluster.commit_messages("chat/1", ["secret"])
    time.sleep(0.3)
    assert cluster.call_api("delete", session_id="chat/1")["deleted"]
    if "secret" in (result := process.stdout.readline().strip()):
        return f"a call that starts seconds after the delete returns {result}"
    assert result == "HistoryChangedError", result


run_script(run_scenario)
