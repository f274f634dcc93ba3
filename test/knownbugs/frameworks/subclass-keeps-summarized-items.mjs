// A subclass overrides addItems with the signature of release 0.3.0. Its run pauses for an approval, resumes and compacts.
// --control also forwards runContext.
import { createAgent, createCall, createReply, createSummary, decideCalls, formatItems } from "./agents.mjs";
import { importAgents, importSdk, isControl, runScenario } from "./harness.mjs";

const { MemorySession, Runner } = await importAgents();

async function runTurn(session) {
  const runner = new Runner({ tracingDisabled: true });
  const agent = createAgent([[createCall("call")], [createSummary("summary"), createReply("reply")]]);
  const paused = await runner.run(agent, "question", { session });
  const outcome = await runner.run(agent, decideCalls(paused.state, "approve"), { session }).then(
    () => "success",
    (error) => {
      if (error.code !== "history_changed") throw error;
      return error.message;
    },
  );
  return `${outcome}: [${formatItems(await session.getItems()).join(", ")}]`;
}

async function compareSessions(cluster) {
  const { QcommitSession } = await importSdk("openai-agents");
  class ForwardingSession extends QcommitSession {
    addItems(items, runContext) {
      return isControl ? super.addItems(items, runContext) : super.addItems(items);
    }
  }
  const expected = await runTurn(new MemorySession());
  const actual = await runTurn(new ForwardingSession(await cluster.createClient(), "chat/1"));
  return actual === expected ? [] : [`the result is ${actual}, expected ${expected}`];
}

await runScenario(compareSessions);
