// A run resumes after a tool approval and compacts. The session must then have the same items as a MemorySession.
// --control omits the trigger of each case.
import { isDeepStrictEqual } from "node:util";
import { importAgents, importSdk, isControl, runScenario } from "./harness.mjs";

const { Agent, MemorySession, RunContext, Runner, RunState, Usage, tool } = await importAgents();
const createCall = (callId) => ({ type: "function_call", callId, name: "pay", arguments: "{}" });
const createSummary = (text) => ({ type: "compaction", encrypted_content: text });
const content = [{ type: "output_text", text: "reply" }];
const finalOutput = [createSummary("summary"), { type: "message", role: "assistant", status: "completed", content }];
const parameters = { type: "object", properties: {}, required: [], additionalProperties: false };
const tools = [tool({ name: "pay", description: "pay", parameters, needsApproval: true, execute: () => "done" })];
const runner = new Runner({ tracingDisabled: true });

/** Returns an agent whose model returns one of `outputs` for each call, or throws it if it is an error. */
function createAgent(outputs, options = {}) {
  async function getResponse() {
    const output = outputs.shift();
    if (output instanceof Error) throw output;
    return { usage: new Usage(), output };
  }
  return new Agent({ name: "assistant", model: { getResponse }, tools, ...options });
}

function rejectCalls(state) {
  for (const interruption of state.getInterruptions()) state.reject(interruption);
  return state;
}

async function runAndResume(agent, createSession, context) {
  const { state } = await runner.run(agent, "question", { session: createSession(), context });
  await runner.run(agent, rejectCalls(state), { session: createSession() });
}

const cases = {
  "a compaction item after the pending call": (createSession) => {
    const output = [createCall("call"), createSummary("earlier summary")];
    return runAndResume(createAgent([isControl ? output.toReversed() : output, finalOutput]), createSession);
  },
  "an output guardrail with stop_on_first_tool": (createSession) => {
    const outputGuardrails = isControl ? [] : [{ name: "check", execute: async () => ({ tripwireTriggered: false }) }];
    const options = { outputGuardrails, toolUseBehavior: "stop_on_first_tool" };
    return runAndResume(createAgent([[createSummary("summary"), createCall("call")]], options), createSession);
  },
  "a shared RunContext after a failed resumption": async (createSession) => {
    const [context, modelError] = [new RunContext(), new Error("rate limit")];
    const outputs = [[createCall("first")], isControl ? finalOutput : modelError, [createCall("second")], finalOutput];
    const agent = createAgent(outputs);
    await runAndResume(agent, createSession, context).catch((error) => {
      if (error !== modelError) throw error;
    });
    const result = await runner.run(agent, "second question", { session: createSession(), context });
    const state = await RunState.fromString(agent, result.state.toString());
    await runner.run(agent, rejectCalls(state), { session: createSession() });
  },
};

async function collectLabels(runCase, createSession) {
  await runCase(createSession).catch((error) => {
    if (error.code !== "history_changed") throw error;
  });
  return (await createSession().getItems()).map((item) => item.encrypted_content ?? item.role ?? item.type);
}

await runScenario(async (cluster) => {
  const { QcommitSession } = await importSdk("openai-agents");
  const client = await cluster.createClient();
  const violations = [];
  for (const [name, runCase] of Object.entries(cases)) {
    const memorySession = new MemorySession();
    const expected = await collectLabels(runCase, () => memorySession);
    const actual = await collectLabels(runCase, () => new QcommitSession(client, name));
    if (!isDeepStrictEqual(actual, expected)) violations.push(`with ${name}: [${actual}], expected [${expected}]`);
  }
  console.log(violations.join("\n"));
  return violations;
});
