"""The compaction of a TypeScript agent run must not remove the question of another run.

An old state resumes, without a resumeToken, in the RunContext object of a later pause with the same call ID.
--control resumes it in a new RunContext.
"""

import json
import subprocess

from harness.cluster import Cluster
from harness.store import Store
from harness.workspace import IS_CONTROL, run_script

WORKER_SOURCE = """
import { Agent, RunContext, Runner, RunState, tool, Usage } from "@openai/agents";
import { assistantMessage } from "@openai/agents/testing";
import { QcommitClient } from "./dist/index.js";
import { QcommitSession } from "./dist/openai-agents.js";

const [endpoints, isControl] = JSON.parse(process.argv[1]);
const client = await QcommitClient.connect({ endpoints });
const [session, runner] = [new QcommitSession(client, "chat/1"), new Runner({ tracingDisabled: true })];
const call = { type: "function_call", callId: "call-1", name: "pay", arguments: "{}" };
const outputs = [[call], [call], [{ type: "compaction", encrypted_content: "summary" }, assistantMessage("reply")]];
const parameters = { type: "object", properties: {}, required: [], additionalProperties: false };
const agent = new Agent({
  name: "assistant",
  model: { getResponse: async () => ({ usage: new Usage(), output: outputs.shift() }) },
  tools: [tool({ name: "pay", description: "pay", parameters, needsApproval: true, execute: () => "done" })],
});
const oldRun = await runner.run(agent, "old question", { session });
await session.clearSession();
const laterRun = await runner.run(agent, "later question", { session });
const context = isControl ? new RunContext() : laterRun.runContext;
const state = await RunState.fromStringWithContext(agent, oldRun.state.toString(), context);
for (const interruption of state.getInterruptions()) state.reject(interruption);
await runner.run(agent, state, { session }).catch((error) => {
  if (error.code !== "history_changed") throw error;
});
console.log(JSON.stringify((await session.getItems()).map((item) => item.content ?? item.encrypted_content)));
await client.close();
"""


def run_scenario(workspace):
    cluster = Cluster(workspace, "node", Store(workspace, failure_rate=0).get_url("cluster"))
    cluster.initialize_nodes()
    arguments = json.dumps([cluster.get_endpoints().split(","), IS_CONTROL])
    command = ["node", "--input-type=module", "--eval", WORKER_SOURCE, arguments]
    contents = json.loads(subprocess.check_output(command, cwd="sdk/typescript", timeout=120))
    if "later question" not in contents:
        return f"the session lacks the acknowledged item 'later question': {contents}"


run_script(run_scenario)
