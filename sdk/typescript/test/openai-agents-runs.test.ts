// A run removes or hides only what it has read, and stores nothing in another conversation than the one it has read.
import { randomUUID } from "node:crypto";
import {
  Agent,
  type AgentInputItem,
  type AgentOutputItem,
  type Model,
  OpenAIResponsesCompactionSession,
  type OpenAIResponsesCompactionSessionOptions,
  OutputGuardrailTripwireTriggered,
  RunContext,
  Runner,
  RunState,
  shellTool,
  tool,
  Usage,
  user,
  withTrace,
} from "@openai/agents";
import { assistantMessage } from "@openai/agents/testing";
import { describe, expect, onTestFinished, test, vi } from "vitest";
import { createCommitId, HistoryChangedError, OutcomeUnknownError } from "../src/index.js";
import { QcommitSession } from "../src/openai-agents.js";
import { decodeMessages, useCluster } from "./cluster.js";

const cluster = useCluster();
const runner = new Runner({ tracingDisabled: true });
const summary = { type: "compaction", encrypted_content: "summary" } satisfies AgentInputItem;
const reply = assistantMessage("reply");
const parameters = { type: "object" as const, properties: {}, required: [], additionalProperties: false as const };
const tools = ["pay", "search"].map((name) =>
  tool({ name, description: name, parameters, needsApproval: name === "pay", execute: () => "done" }),
);
const createCall = (name: string) =>
  ({ type: "function_call", callId: `call-${name}`, name, arguments: "{}" }) satisfies AgentOutputItem;

/** Each step returns one output of the model. A function in it runs first. */
function createAgent(steps: (AgentOutputItem | (() => unknown))[][], options: Partial<Agent> = {}) {
  const model: Model = {
    async getResponse() {
      const step = steps.shift() ?? [];
      for (const element of step) if (typeof element === "function") await element();
      return { usage: new Usage(), output: step.filter((element) => typeof element !== "function") };
    },
    getStreamedResponse() {
      throw new Error("the model has no streamed response");
    },
  };
  return new Agent({ name: "assistant", model, tools, ...options });
}

async function createSessions() {
  const sessionId = randomUUID();
  const openSession = (resumeToken?: string) => new QcommitSession(cluster.client, sessionId, { resumeToken });
  const otherSession = openSession();
  await otherSession.addItems([user("secret")]);
  const recreateSession = () => otherSession.clearSession().then(() => otherSession.addItems([user("secret")]));
  return { sessionId, openSession, otherSession, recreateSession };
}

/** Returns the text of each item, or else its type. */
async function readTexts(session: QcommitSession) {
  const items = (await session.getItems()) as { type: string; content?: string | { text: string }[] }[];
  return items.map(({ type, content }) => (typeof content === "string" ? content : (content?.[0]?.text ?? type)));
}

describe("a state that runs again after its output guardrail", () => {
  async function runTwice(session: QcommitSession, change: () => unknown, finalOutput: AgentOutputItem[]) {
    let callCount = 0;
    const execute = () => Promise.resolve({ tripwireTriggered: callCount++ === 0, outputInfo: null });
    const agent = createAgent([[createCall("search")], [change, ...finalOutput]], {
      outputGuardrails: [{ name: "check", execute }],
    });
    const error = await runner.run(agent, "question", { session }).catch((error: unknown) => error);
    if (!(error instanceof OutputGuardrailTripwireTriggered)) throw error;
    await runner.run(agent, error.state as RunState<undefined, typeof agent>, { session });
  }

  test("stores another worker's item after its summary", async () => {
    const { openSession, otherSession } = await createSessions();
    await runTwice(openSession(), () => otherSession.addItems([user("other")]), [summary, reply]);
    const ownTexts = ["secret", "question", "function_call", "function_call_result"];
    expect(await readTexts(otherSession)).toEqual([...ownTexts, "compaction", "other", "reply"]);
  });

  test("stores no summary of a removed item", async () => {
    const { sessionId, openSession, otherSession } = await createSessions();
    const trimSession = () => cluster.client.commit(sessionId, [], { trimBefore: 1 });
    await expect(runTwice(openSession(), trimSession, [summary, reply])).rejects.toThrow(HistoryChangedError);
    expect(await readTexts(otherSession)).not.toContain("compaction");
  });

  test("lets a concurrent run store its turn", async () => {
    const { openSession, otherSession } = await createSessions();
    const agent = createAgent([[() => runTwice(otherSession, () => undefined, [reply]), assistantMessage("last")]]);
    await runner.run(agent, "concurrent", { session: openSession() });
    expect((await readTexts(otherSession)).slice(-3)).toEqual(["reply", "concurrent", "last"]);
  });
});

class LimitedSession extends QcommitSession {
  override getItems() {
    return super.getItems(1);
  }
}

class SlicingSession extends QcommitSession {
  override async getItems() {
    return (await super.getItems()).slice(-1);
  }
}

test.each([LimitedSession, SlicingSession])("compactions keep the items that %o omits", async (SessionClass) => {
  const { sessionId, otherSession } = await createSessions();
  await otherSession.addItems([user("recent")]);
  const session = new SessionClass(cluster.client, sessionId);
  const laterSummary = { ...summary, encrypted_content: "later" };
  const agent = createAgent([
    [summary, createCall("pay")],
    [laterSummary, reply],
  ]);
  const { state } = await runner.run(agent, "question", { session });
  expect(await readTexts(otherSession)).toEqual(["secret", "compaction", "function_call"]);
  for (const interruption of state.getInterruptions()) state.approve(interruption);
  await runner.run(agent, state, { session });
  expect(await readTexts(otherSession)).toEqual(["secret", "compaction", "reply"]);
});

test("a compaction and a transaction keep the messages that are not items", async () => {
  const { sessionId, openSession, otherSession } = await createSessions();
  await cluster.client.commit(sessionId, ['["before"]']);
  const agent = createAgent([[() => cluster.client.commit(sessionId, ['["during"]']), summary, reply]]);
  await runner.run(agent, "question", { session: openSession() });
  await cluster.client.commit(sessionId, ['["after"]']);
  const expectedSuffix = (await otherSession.getItems()).slice(-1);
  await otherSession.applyHistoryTransaction({
    operationId: "1",
    transaction: { type: "replace_suffix", expectedSuffix, replacement: [] },
  });
  const messages = decodeMessages(await cluster.client.readAll(sessionId));
  expect(messages.filter((message) => /^\["\w+"\]$/.test(message))).toEqual(['["before"]', '["during"]', '["after"]']);
  expect(await readTexts(otherSession)).toEqual(["compaction"]);
});

test("the first run compacts although another caller has created the session", async () => {
  const sessionId = randomUUID();
  const session = new QcommitSession(cluster.client, sessionId);
  const createSession = () =>
    cluster.client.commit(sessionId, [JSON.stringify(user("other"))], { metadata: '"title"' });
  await runner.run(createAgent([[createSession, summary, reply]]), "question", { session });
  expect(await readTexts(session)).toEqual(["compaction", "other", "reply"]);
});

test.each([false, true])("a state does not pass for a failed run, with alwaysReject %s", async (alwaysReject) => {
  const [session, context] = [(await createSessions()).openSession(), new RunContext()];
  const failRun = () => Promise.reject(new Error("rate limit"));
  const agent = createAgent([[createCall("pay")], [reply], [failRun], [summary, reply]]);
  const serializedState = (await runner.run(agent, "question", { session })).state.toString();
  await session.clearSession();
  await runner.run(agent, "later", { session });
  await expect(runner.run(agent, "failed", { session, context })).rejects.toThrow("rate limit");
  const state = await RunState.fromStringWithContext(agent, serializedState, context);
  for (const interruption of state.getInterruptions()) state.reject(interruption, { alwaysReject });
  await expect(runner.run(agent, state, { session })).rejects.toThrow("resumeToken");
  expect(await readTexts(session)).toEqual(["later", "reply"]);
});

test("a run compacts after onApproval has rejected a call without a pause", async () => {
  const session = (await createSessions()).openSession();
  const shell = { run: () => Promise.resolve({ output: [] }) };
  const onApproval = () => Promise.resolve({ approve: false });
  const call = { type: "shell_call", callId: "1", status: "completed", action: { commands: ["ls"] } };
  const agent = createAgent([[call as AgentOutputItem], [summary, reply]], {
    tools: [shellTool({ shell, needsApproval: true, onApproval })],
  });
  await runner.run(agent, "question", { session });
  expect(await readTexts(session)).toEqual(["compaction", "reply"]);
});

test.each([false, true])("a run stores nothing in a recreated session, with a compaction %s", async (compacts) => {
  const { openSession, otherSession, recreateSession } = await createSessions();
  const compactSession = () => runner.run(createAgent([[summary, reply]]), "other", { session: otherSession });
  const agent = createAgent([[recreateSession, () => compacts && compactSession(), reply]]);
  await expect(runner.run(agent, "question", { session: openSession() })).rejects.toThrow(HistoryChangedError);
  expect(await readTexts(otherSession)).toEqual(compacts ? ["compaction", "reply"] : ["secret"]);
});

test("a run stores its turn after the compactions of other runs", async () => {
  const { openSession, otherSession } = await createSessions();
  const compactSession = (encrypted_content: string) => () =>
    runner.run(createAgent([[{ ...summary, encrypted_content }, reply]]), "other", { session: otherSession });
  const agent = createAgent([[compactSession("1"), compactSession("2"), assistantMessage("last")]]);
  await runner.run(agent, "question", { session: openSession() });
  expect(await readTexts(otherSession)).toEqual(["compaction", "reply", "question", "last"]);
});

describe.each([false, true])("a resumed run with a token %s", (hasToken) => {
  const cases = ["approve", "reject"].flatMap((decision) =>
    ["none", "pause", "model call"].flatMap((deletionTime) =>
      ["nothing", "acquisition", "recreation"].map((followUp) => ({ decision, deletionTime, followUp })),
    ),
  );

  test.each(cases)(
    "stores its items only in its own conversation: %o",
    async ({ decision, deletionTime, followUp }) => {
      const { openSession, otherSession, recreateSession } = await createSessions();
      const deleteSession = () => (followUp === "recreation" ? recreateSession() : otherSession.clearSession());
      const agent = createAgent([[createCall("pay")], [() => deletionTime === "model call" && deleteSession(), reply]]);
      const firstSession = openSession();
      const paused = await runner.run(agent, "question", { session: firstSession });
      if (deletionTime === "pause") await deleteSession();
      const state = await RunState.fromString(agent, paused.state.toString());
      for (const interruption of state.getInterruptions()) state[decision as "approve" | "reject"](interruption);
      const session = openSession(hasToken ? firstSession.getResumeToken(paused.runContext) : undefined);
      if (followUp === "acquisition") await session.acquireWriter();
      const outcome = await runner.run(agent, state, { session }).catch((error: unknown) => error);
      if (deletionTime === "none") {
        expect((await readTexts(otherSession)).at(-1)).toBe("reply");
        return;
      }
      expect(String(outcome)).toMatch(/^(HistoryChanged|WriterFenced)Error/);
      expect(await readTexts(otherSession)).toEqual(followUp === "recreation" ? ["secret"] : []);
    },
  );
});

function wrapSession(underlyingSession: QcommitSession, beforeSummary?: () => unknown) {
  const compact = async () => (await beforeSummary?.(), { output: [summary], usage: {} });
  const client = { responses: { compact } } as unknown as OpenAIResponsesCompactionSessionOptions["client"];
  return new OpenAIResponsesCompactionSession({ client, underlyingSession, shouldTriggerCompaction: () => true });
}

describe("behind OpenAIResponsesCompactionSession", () => {
  test("compactions keep the TTL and the metadata, unlike a plain clearSession", async () => {
    const { sessionId, openSession, otherSession } = await createSessions();
    const settings = { ttlMs: 3_600_000, metadata: Buffer.from('"title"') };
    await cluster.client.commit(sessionId, [], settings);
    const session = wrapSession(openSession());
    for (const input of ["first", "second"]) await runner.run(createAgent([[reply]]), input, { session });
    expect(await readTexts(otherSession)).toEqual(["compaction"]);
    expect(await cluster.client.stat(sessionId)).toMatchObject(settings);
    await session.clearSession();
    await session.addItems([user("new")]);
    const { ttlMs, metadata } = await cluster.client.stat(sessionId);
    expect([ttlMs, metadata]).toEqual([undefined, undefined]);
  });

  test.each(["append", "deletion"])("a compaction is refused after another worker's %s", async (change) => {
    const { openSession, otherSession } = await createSessions();
    const session = wrapSession(openSession(), () =>
      change === "append" ? otherSession.addItems([user("other")]) : otherSession.clearSession(),
    );
    await expect(runner.run(createAgent([[reply]]), "question", { session })).rejects.toThrow(HistoryChangedError);
    expect(await readTexts(otherSession)).toEqual(change === "append" ? ["secret", "question", "reply", "other"] : []);
  });

  test("an item that arrives between clearSession and addItems follows the summary", async () => {
    const { openSession, otherSession } = await createSessions();
    const underlyingSession = openSession();
    const clearSession = underlyingSession.clearSession.bind(underlyingSession);
    underlyingSession.clearSession = () => clearSession().then(() => otherSession.addItems([user("other")]));
    await runner.run(createAgent([[reply]]), "question", { session: wrapSession(underlyingSession) });
    expect(await readTexts(otherSession)).toEqual(["compaction", "other"]);
  });

  test("a run stores its turn after the compactions of other runs", async () => {
    const { openSession, otherSession } = await createSessions();
    const compactSession = () => runner.run(createAgent([[reply]]), "other", { session: wrapSession(openSession()) });
    await runner.run(createAgent([[compactSession, compactSession, reply]]), "question", { session: openSession() });
    expect(await readTexts(otherSession)).toEqual(["compaction", "question", "reply"]);
  });

  test.each([reply, createCall("pay")])("a refused compaction restores no deleted item after a $type", async (item) => {
    const { openSession, otherSession } = await createSessions();
    const underlyingSession = openSession();
    const clearSession = underlyingSession.clearSession.bind(underlyingSession);
    underlyingSession.clearSession = () => otherSession.clearSession().then(() => clearSession());
    const run = runner.run(createAgent([[item]]), "question", { session: wrapSession(underlyingSession) });
    await expect(run).rejects.toThrow(HistoryChangedError);
    expect(await readTexts(otherSession)).toEqual([]);
  });

  test.each(["none", "compaction", "deletion", "recreation"])("a run resumes unless deleted: %s", async (change) => {
    const { openSession, otherSession, recreateSession } = await createSessions();
    const agent = createAgent([[createCall("pay")], [reply]]);
    const paused = await runner.run(agent, "question", { session: wrapSession(openSession()) });
    if (change === "deletion") await otherSession.clearSession();
    if (change === "recreation") await recreateSession();
    if (["compaction", "recreation"].includes(change)) {
      await runner.run(createAgent([[reply]]), "other", { session: wrapSession(otherSession) });
    }
    const [state, texts] = [await RunState.fromString(agent, paused.state.toString()), await readTexts(otherSession)];
    for (const interruption of state.getInterruptions()) state.approve(interruption);
    const run = runner.run(agent, state, { session: wrapSession(openSession()) });
    if (["deletion", "recreation"].includes(change)) await expect(run).rejects.toThrow(HistoryChangedError);
    else await run.then(() => texts.push("function_call_result", "reply"));
    expect(await readTexts(otherSession)).toEqual(texts);
  });

  test("a run does not recreate a deleted session", async () => {
    const { openSession, otherSession } = await createSessions();
    const session = wrapSession(openSession());
    const run = runner.run(createAgent([[() => otherSession.clearSession(), reply]]), "question", { session });
    await expect(run).rejects.toThrow(HistoryChangedError);
    expect(await readTexts(otherSession)).toEqual([]);
  });
});

test.each([false, true])("the calls around a run in a trace are unconditional, wrapped %s", async (isWrapped) => {
  const { openSession, otherSession } = await createSessions();
  const session = openSession();
  await withTrace("workflow", async () => {
    await session.getItems();
    await otherSession.clearSession();
    await session.addItems([user("greeting")]);
    await runner.run(createAgent([[reply]]), "question", { session: isWrapped ? wrapSession(session) : session });
    await otherSession.addItems([user("other")]);
    expect(await session.popItem()).toEqual(user("other"));
    await session.clearSession();
  });
  expect(await readTexts(otherSession)).toEqual([]);
});

test.each([false, true])("a delayed append has no effect after clearSession, with items %s", async (hasItems) => {
  const [sessionId, commitId, client] = [randomUUID(), createCommitId(), await cluster.connect()];
  const session = new QcommitSession(client, sessionId);
  if (hasItems) await session.addItems([user("first")]);
  const commit = vi.spyOn(client, "commit").mockRejectedValueOnce(new OutcomeUnknownError("timeout", commitId));
  onTestFinished(() => commit.mockRestore());
  await expect(session.addItems([user("secret")])).rejects.toThrow(OutcomeUnknownError);
  await session.clearSession();
  await expect(cluster.client.commit(sessionId, ["{}"], { commitId })).rejects.toThrow("already used");
  expect((await client.readAll(sessionId)).version).toBe(0);
});

test.each(["approve", "reject"] as const)(
  "a first turn with a guardrail resumes without a token: %s",
  async (decision) => {
    const sessionId = randomUUID();
    const openSession = () => new QcommitSession(cluster.client, sessionId);
    const execute = () => Promise.resolve({ tripwireTriggered: false, outputInfo: null });
    const agent = createAgent([[createCall("pay")], [reply]], { outputGuardrails: [{ name: "check", execute }] });
    const paused = await runner.run(agent, "question", { session: openSession() });
    const state = await RunState.fromString(agent, paused.state.toString());
    for (const interruption of state.getInterruptions()) state[decision](interruption);
    await runner.run(agent, state, { session: openSession() });
    expect(await readTexts(openSession())).toEqual(["question", "function_call", "function_call_result", "reply"]);
  },
);

// journal/agent-run-conditions.md shows that a valid caller sends the same requests.
describe("known issues", () => {
  test.fails("a compaction outside a run keeps another worker's item", async () => {
    const { openSession, otherSession } = await createSessions();
    const session = wrapSession(openSession(), () => otherSession.addItems([user("other")]));
    await session.runCompaction({ force: true, compactionMode: "input" });
    expect(await readTexts(otherSession)).toContain("other");
  });

  test.fails("a failed state without a token stores nothing in a recreated session", async () => {
    const { openSession, otherSession, recreateSession } = await createSessions();
    const agent = createAgent([[reply]]);
    // The model has no streamed response, so this run fails.
    const failedRun = await runner.run(agent, "question", { session: openSession(), stream: true });
    await failedRun.completed.catch(() => undefined);
    const state = await RunState.fromString(agent, failedRun.state.toString());
    await recreateSession();
    await runner.run(agent, state, { session: openSession() }).catch(() => undefined);
    expect(await readTexts(otherSession)).toEqual(["secret"]);
  });
});
