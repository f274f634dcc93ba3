// Two consecutive runs pause for an approval, resume and compact. The session must equal the Agents SDK's MemorySession.
// --control uses a direct call with a unique ID, and the contextStrategy "merge".
// For the runner script: get_variant("replace", "repeated")
import {
  createAgent,
  createCall,
  createReply,
  createSummary,
  decideCalls,
  formatItems,
  getVariant,
} from "./agents.mjs";
import { importAgents, importSdk, isControl, runScenario } from "./harness.mjs";

const { MemorySession, Runner, RunContext, RunState } = await importAgents();
const variant = isControl ? "control" : getVariant("replace", "repeated");

async function runTurns(session) {
  const [runner, context] = [new Runner({ tracingDisabled: true }), variant === "repeated" ? new RunContext({}) : {}];
  for (const turn of [1, 2]) {
    const call = createCall(variant === "repeated" ? "call" : `call-${turn}`);
    const agent = createAgent([[call], [createSummary(`summary ${turn}`), createReply(`reply ${turn}`)]]);
    const paused = await runner.run(agent, `question ${turn}`, { session, context });
    const options = { contextStrategy: variant === "replace" ? "replace" : "merge" };
    const state = await RunState.fromStringWithContext(agent, paused.state.toString(), new RunContext({}), options);
    await runner.run(agent, decideCalls(state, "approve"), { session });
  }
  return formatItems(await session.getItems()).join(", ");
}

async function compareSessions(cluster) {
  const { QcommitSession } = await importSdk("openai-agents");
  const expected = await runTurns(new MemorySession());
  const actual = await runTurns(new QcommitSession(await cluster.createClient(), "chat/1")).catch((error) => {
    if (error.code !== "history_changed") throw error;
    return error.message;
  });
  return actual === expected ? [] : [`the result is [${actual}], expected [${expected}]`];
}

await runScenario(compareSessions);
