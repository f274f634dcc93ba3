// Runs turns of the OpenAI Agents SDK's Runner with a scripted model.
import { importAgents, importSdk } from "./harness.mjs";

export const { Agent, RunContext, RunState, Runner, Usage, setTracingDisabled, tool } = await importAgents();
export const { QcommitSession } = await importSdk("openai-agents");
setTracingDisabled(true);

export const createReply = (text) => ({
  type: "message",
  role: "assistant",
  status: "completed",
  content: [{ type: "output_text", text }],
});
export const createCompaction = (request) => [
  { type: "compaction", encrypted_content: `summary of ${JSON.stringify(request.input)}` },
  createReply("ok"),
];
export const createToolCall = (name, input = {}) => ({
  type: "function_call",
  callId: `call-${name}`,
  name,
  arguments: JSON.stringify(input),
  status: "completed",
});

export function createAgent(createOutput, tools = [], name = "assistant") {
  const model = { getResponse: async (request) => ({ usage: new Usage(), output: await createOutput(request) }) };
  return new Agent({ name, model, tools });
}

export const runAgent = (agent, input, options) => new Runner({ tracingDisabled: true }).run(agent, input, options);
export const runPlainTurn = (session, input, options) =>
  runAgent(
    createAgent(() => [createReply("ok")]),
    input,
    { session, ...options },
  );

/** Returns "success" or "HistoryChangedError". */
export function getOutcome(run) {
  return run.then(
    () => "success",
    (error) => {
      if (error.name !== "HistoryChangedError") throw error;
      return error.name;
    },
  );
}

/**
 * Calls `runCompactingTurn(client, sessionId, changeSession)` twice. `changeSession` makes another client delete the
 * session in the first call, and complete a turn in the second. Returns the violations.
 */
export async function checkConcurrentChanges(cluster, runCompactingTurn) {
  const [client, otherClient] = [await cluster.createClient(), await cluster.createClient()];
  const violations = [];
  for (const change of ["delete", "append"]) {
    const sessionId = `chat/${crypto.randomUUID()}`;
    const otherSession = new QcommitSession(otherClient, sessionId);
    await runPlainTurn(otherSession, "SECRET-4111");
    const changeSession = () =>
      change === "delete" ? otherSession.clearSession() : runPlainTurn(otherSession, "CONCURRENT-TURN");
    const outcome = await getOutcome(runCompactingTurn(client, sessionId, changeSession));
    const stored = JSON.stringify(await otherSession.getItems());
    const isWrong = change === "delete" ? stored.includes("SECRET-4111") : !stored.includes("CONCURRENT-TURN");
    console.log(`${change}: the run ended with ${outcome}; isWrong=${isWrong}`);
    if (isWrong)
      violations.push(
        change === "delete" ? "the deleted history is stored again" : "another worker's acknowledged turn is lost",
      );
  }
  return violations;
}
