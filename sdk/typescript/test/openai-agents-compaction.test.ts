// Changes by other workers between a run's read and its compaction.
import { AsyncLocalStorage } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import {
  Agent,
  type AgentInputItem,
  type AgentOutputItem,
  hostedMcpTool,
  MemorySession,
  type Model,
  RunContext,
  Runner,
  RunState,
  tool,
  Usage,
  user,
} from "@openai/agents";
import { assistantMessage } from "@openai/agents/testing";
import { describe, expect, onTestFinished, test, vi } from "vitest";
import { HistoryChangedError, StoreUnavailableError, UnavailableError } from "../src/index.js";
import { QcommitSession } from "../src/openai-agents.js";
import { useCluster } from "./cluster.js";

const cluster = useCluster();
const summary = { type: "compaction", encrypted_content: "summary" } satisfies AgentInputItem;
const reply = expect.objectContaining({ role: "assistant" }) as unknown;

async function createSessions() {
  const sessionId = randomUUID();
  const session = new QcommitSession(cluster.client, sessionId);
  await session.addItems([user("secret"), user("thanks")]);
  return { session, otherSession: new QcommitSession(cluster.client, sessionId) };
}

/** Runs one turn, whose model awaits `beforeResponse` and then compacts the history. */
async function runTurn(session: QcommitSession, stream: boolean, beforeResponse?: () => unknown, context?: RunContext) {
  const output = [summary, assistantMessage("reply")];
  const model: Model = {
    async getResponse() {
      await beforeResponse?.();
      return { usage: new Usage(), output };
    },
    async *getStreamedResponse() {
      await beforeResponse?.();
      const usage = { inputTokens: 0, outputTokens: 0, totalTokens: 0 };
      yield { type: "response_done", response: { id: "response", usage, output } };
    },
  };
  const [runner, agent] = [new Runner({ tracingDisabled: true }), new Agent({ name: "assistant", model })];
  if (stream) return (await runner.run(agent, "question", { session, context, stream })).completed;
  await runner.run(agent, "question", { session, context });
}

test.each([false, true])("refuses a run's summary of a deleted history, with stream %s", async (stream) => {
  const { session, otherSession } = await createSessions();
  const run = runTurn(session, stream, () => otherSession.clearSession().then(() => session.getItems()));
  await expect(run).rejects.toThrow(HistoryChangedError);
  expect(await otherSession.getItems()).not.toContainEqual(summary);
});

test.each([false, true])("keeps an item that the model did not receive, with stream %s", async (stream) => {
  const { session, otherSession } = await createSessions();
  await runTurn(session, stream, async () => {
    await otherSession.addItems([user("thanks")]);
    await session.addItems([user("cancel")]);
  });
  expect(await otherSession.getItems()).toEqual([summary, user("thanks"), user("cancel"), reply]);
});

test("compacts the history of the current run of a reused RunContext", async () => {
  const [{ session, otherSession }, context] = [await createSessions(), new RunContext()];
  await runTurn(session, false, undefined, context);
  await otherSession.replaceItems([user("new")]);
  await runTurn(session, false, () => otherSession.addItems([user("cancel")]), context);
  expect(await otherSession.getItems()).toEqual([summary, user("cancel"), reply]);
});

test("refuses the summary of a deleted history although the new one ends with an equal item", async () => {
  const { session, otherSession } = await createSessions();
  const context = new RunContext();
  await session.getItemsWithCompactionOwnership(context);
  await otherSession.clearSession();
  await otherSession.addItems([user("new"), user("thanks")]);
  await expect(session.replaceHistoryWithCompaction([summary], context)).rejects.toThrow(HistoryChangedError);
});

const runner = new Runner({ tracingDisabled: true });
const createCall = (name: string) =>
  ({ type: "function_call", callId: `call-${name}`, name, arguments: '{"input":""}' }) satisfies AgentInputItem;

/** Returns an agent whose model awaits `beforeFirstResponse`, and returns one of `outputs` for each call. */
function createAgent(outputs: AgentOutputItem[][], tools: Agent["tools"] = [], beforeFirstResponse?: () => unknown) {
  let responseCount = 0;
  const model: Model = {
    async getResponse() {
      if (responseCount === 0) await beforeFirstResponse?.();
      return { usage: new Usage(), output: outputs[responseCount++] ?? [] };
    },
    getStreamedResponse() {
      throw new Error("the model has no streamed response");
    },
  };
  return new Agent({ name: "assistant", model, tools });
}

interface ApprovalOptions {
  /** The model's responses before its compaction. */
  outputs?: AgentOutputItem[][];
  beforePause?: () => unknown;
  duringPause?: () => unknown;
  alwaysReject?: boolean;
  /** The number of calls that are decided before each resumption. */
  decisionCount?: number;
  /** Resumes with a new client, as another process does. */
  newClient?: "with token" | "without token";
}

const parameters = { type: "object" as const, properties: {}, required: [], additionalProperties: false as const };
const approvalTools = ["pay", "search"].map((name) =>
  tool({ name, description: name, parameters, needsApproval: name === "pay", execute: () => "done" }),
);

async function runWithApproval(sessionId: string, options: ApprovalOptions) {
  const { outputs = [[createCall("pay"), createCall("search")]], alwaysReject } = options;
  const tools = [
    ...approvalTools,
    hostedMcpTool({ serverLabel: "mcp", connectorId: "mcp", requireApproval: "always" }),
  ];
  const agent = createAgent([...outputs, [summary, assistantMessage("reply")]], tools, options.beforePause);
  let session = new QcommitSession(cluster.client, sessionId);
  let result = await runner.run(agent, "question", { session });
  do {
    await options.duringPause?.();
    const state = await RunState.fromString<undefined, typeof agent>(agent, result.state.toString());
    for (const interruption of state.getInterruptions().slice(0, options.decisionCount)) {
      if (alwaysReject) state.reject(interruption, { alwaysReject });
      else state.approve(interruption);
    }
    const resumeToken = options.newClient === "without token" ? undefined : session.getResumeToken(result.runContext);
    session = new QcommitSession(options.newClient ? await cluster.connect() : cluster.client, sessionId, {
      resumeToken,
    });
    result = await runner.run(agent, state, { session });
  } while (result.interruptions.length > 0);
}

class ContextlessSession extends QcommitSession {
  override getItems(limit?: number) {
    return super.getItems(limit);
  }
}

class CopyingSession extends QcommitSession {
  override async getItems(limit?: number) {
    return structuredClone(await super.getItems(limit));
  }
}

describe.each<[string, (sessionId: string, changeSession: () => unknown) => Promise<unknown>]>([
  ["a resumed run", (sessionId, change) => runWithApproval(sessionId, { duringPause: change })],
  [
    "a run that resumes with a token",
    (sessionId, change) => runWithApproval(sessionId, { duringPause: change, newClient: "with token" }),
  ],
  ["a subclass", (sessionId, change) => runTurn(new ContextlessSession(cluster.client, sessionId), true, change)],
  ["a copying subclass", (sessionId, change) => runTurn(new CopyingSession(cluster.client, sessionId), false, change)],
  [
    "a run with a nested run",
    (sessionId, change) => {
      const session = new QcommitSession(cluster.client, sessionId);
      const options = { toolName: "nested", toolDescription: "nested", runOptions: { session } };
      const tools = [createAgent([[assistantMessage("nested reply")]]).asTool(options)];
      const agent = createAgent([[createCall("nested")], [summary, assistantMessage("reply")]], tools, change);
      return runner.run(agent, "question", { session });
    },
  ],
])("the compaction of %s", (_, runCompaction) => {
  test("fails after a deletion", async () => {
    const { session } = await createSessions();
    const run = runCompaction(await session.getSessionId(), () => session.clearSession());
    await expect(run).rejects.toThrow(HistoryChangedError);
    expect(await session.getItems()).not.toContainEqual(summary);
  });

  test("keeps another worker's item", async () => {
    const { session } = await createSessions();
    await runCompaction(await session.getSessionId(), () => session.addItems([user("cancel")]));
    expect((await session.getItems()).slice(0, 2)).toEqual([summary, user("cancel")]);
  });
});

test.each([false, true])("keeps an item that was added before a run's pause, with deletion %s", async (deletes) => {
  const { session } = await createSessions();
  const beforePause = async () => {
    if (deletes) await session.clearSession();
    await session.addItems([user("cancel")]);
  };
  const run = runWithApproval(await session.getSessionId(), { beforePause });
  if (deletes) await expect(run).rejects.toThrow(HistoryChangedError);
  else await run;
  const items = await session.getItems();
  expect(items).toEqual(deletes ? expect.not.arrayContaining([summary]) : [summary, user("cancel"), reply]);
  expect(items).toContainEqual(user("cancel"));
});

test("compacts with a reused RunContext after clearSession", async () => {
  const [{ session }, context] = [await createSessions(), new RunContext()];
  await runner.run(createAgent([[assistantMessage("reply")]]), "question", { session, context });
  await session.clearSession();
  await runTurn(session, false, undefined, context);
  expect(await session.getItems()).toEqual([summary, reply]);
});

test("compacts after a rejected approval", async () => {
  const { session } = await createSessions();
  const tools = [createAgent([]).asTool({ toolName: "pay", toolDescription: "pay", needsApproval: true })];
  const agent = createAgent([[createCall("pay")], [summary, assistantMessage("reply")]], tools);
  const { state, runContext } = await runner.run(agent, "question", { session });
  for (const interruption of state.getInterruptions()) state.reject(interruption);
  const resumeToken = session.getResumeToken(runContext);
  await runner.run(agent, state, {
    session: new QcommitSession(cluster.client, await session.getSessionId(), { resumeToken }),
  });
  expect(await session.getItems()).toEqual([summary, reply]);
});

test.each(["approve", "reject"] as const)(
  "a state does not pass for the pause of its RunContext: %s",
  async (decision) => {
    const { session } = await createSessions();
    const agent = createAgent(
      [[createCall("pay")], [createCall("pay")], [summary, assistantMessage("reply")]],
      approvalTools,
    );
    const oldRun = await runner.run(agent, "old question", { session });
    await session.clearSession();
    const laterRun = await runner.run(agent, [user("later question")], { session });
    const state = await RunState.fromStringWithContext(agent, oldRun.state.toString(), laterRun.runContext);
    for (const interruption of state.getInterruptions()) state[decision](interruption);
    await expect(runner.run(agent, state, { session })).rejects.toThrow("resumeToken");
    expect(await session.getItems()).toContainEqual(user("later question"));
  },
);

const mcpRequest = {
  type: "hosted_tool_call",
  id: "request",
  name: "mcp_approval_request",
  providerData: { type: "mcp_approval_request", id: "request", server_label: "mcp", name: "pay", arguments: "{}" },
} satisfies AgentOutputItem;

test.each<[string, ApprovalOptions]>([
  ["text that follows the call", { outputs: [[createCall("pay"), assistantMessage("wait")]] }],
  ["a permanent rejection", { outputs: [[createCall("pay")], [createCall("search")]], alwaysReject: true }],
  ["two pauses", { outputs: [[createCall("pay")], [{ ...createCall("pay"), callId: "second" }]] }],
  [
    "separate approvals",
    { outputs: [[createCall("pay"), { ...createCall("pay"), callId: "second" }]], decisionCount: 1 },
  ],
  ["a hosted MCP approval", { outputs: [[mcpRequest]] }],
])("compacts a resumed run after %s", async (_, options) => {
  const { session } = await createSessions();
  await runWithApproval(await session.getSessionId(), options);
  expect(await session.getItems()).toEqual([summary, reply]);
});

describe.each(["replaceItems", "popItem", "trimBefore"])("after a removal by %s", (method) => {
  async function removeItem(session: QcommitSession, otherSession: QcommitSession) {
    if (method === "popItem") await session.popItem();
    else if (method === "trimBefore") await cluster.client.commit(await session.getSessionId(), [], { trimBefore: 1 });
    else await session.replaceItems((await otherSession.getItems()).with(0, user("redacted")));
  }

  test("stores no summary of a resumed run", async () => {
    const { session, otherSession } = await createSessions();
    const run = runWithApproval(await session.getSessionId(), { duringPause: () => removeItem(session, otherSession) });
    await expect(run).rejects.toThrow(HistoryChangedError);
    if (method === "replaceItems") expect(await session.getItems()).toContainEqual(user("redacted"));
    expect(await session.getItems()).not.toContainEqual(summary);
  });

  test("refuses a direct compaction by the same object", async () => {
    const { session, otherSession } = await createSessions();
    const context = new RunContext();
    await session.getItemsWithCompactionOwnership(context);
    await removeItem(session, otherSession);
    await expect(session.replaceHistoryWithCompaction([summary], context)).rejects.toThrow("deleted, truncated");
  });
});

async function failTurn(session: QcommitSession, context: RunContext) {
  const run = runTurn(session, false, () => Promise.reject(new Error("rate limit")), context);
  await expect(run).rejects.toThrow("rate limit");
}

test.each([false, true])("compacts with the RunContext of a failed run, with stream %s", async (stream) => {
  const [{ session }, context] = [await createSessions(), new RunContext()];
  await failTurn(session, context);
  await runTurn(session, stream, undefined, context);
  expect(await session.getItems()).toEqual([summary, reply]);
});

test("asks for a new RunContext if a failed run of the same one has read another history", async () => {
  const [{ session }, context] = [await createSessions(), new RunContext()];
  await failTurn(session, context);
  await session.popItem();
  await expect(runTurn(session, false, undefined, context)).rejects.toThrow("Pass a new RunContext");
  expect(await session.getItems()).toEqual([user("secret")]);
  expect(() => session.getResumeToken(context)).toThrow("2 unfinished runs");
  await runTurn(session, false);
  expect(await session.getItems()).toEqual([summary, reply]);
});

test("does not attribute a compaction to a later run with the same RunContext", async () => {
  const [{ session }, context] = [await createSessions(), new RunContext()];
  const runOutsideModel = AsyncLocalStorage.snapshot();
  const beforeResponse = () => runOutsideModel(() => session.clearSession().then(() => failTurn(session, context)));
  await expect(runTurn(session, false, beforeResponse, context)).rejects.toThrow(HistoryChangedError);
});

test("does not attribute a resumed run's compaction to a failed run that read no items", async () => {
  const [session, context] = [new QcommitSession(cluster.client, randomUUID()), new RunContext()];
  await failTurn(session, context);
  const agent = createAgent([[createCall("pay")], [summary, assistantMessage("reply")]], approvalTools);
  const { state } = await runner.run(agent, "secret", { session, context });
  await session.clearSession();
  for (const interruption of state.getInterruptions()) state.approve(interruption);
  await expect(runner.run(agent, state, { session })).rejects.toThrow(HistoryChangedError);
});

test("pauses a run without a read, and compacts it after it resumes", async () => {
  const { session } = await createSessions();
  const readAll = vi.spyOn(cluster.client, "readAll");
  onTestFinished(() => readAll.mockRestore());
  await runWithApproval(await session.getSessionId(), {
    beforePause: () => void readAll.mockClear().mockRejectedValue(new StoreUnavailableError("the store is down")),
    duringPause: () => {
      expect(readAll).not.toHaveBeenCalled();
      readAll.mockRestore();
    },
  });
  expect(await session.getItems()).toEqual([summary, reply]);
});

test.each([false, true])("compacts after an approval inside an agent tool, with deletion %s", async (deletes) => {
  const { session } = await createSessions();
  const innerAgent = createAgent([[createCall("pay")], [assistantMessage("paid")]], approvalTools);
  const tools = [innerAgent.clone({ name: "inner" }).asTool({ toolName: "nested", toolDescription: "nested" })];
  const agent = createAgent([[createCall("nested")], [summary, assistantMessage("reply")]], tools);
  const { state } = await runner.run(agent, "question", { session });
  if (deletes) await session.clearSession();
  await session.addItems([user("cancel")]);
  for (const interruption of state.getInterruptions()) state.approve(interruption);
  const run = runner.run(agent, state, { session });
  if (deletes) await expect(run).rejects.toThrow(HistoryChangedError);
  else expect(await run.then(() => session.getItems())).toEqual([summary, user("cancel"), reply]);
});

test("keeps the turn of a concurrently resumed run with the same RunContext", async () => {
  const [{ session }, context] = [await createSessions(), new RunContext()];
  const agent = createAgent([[createCall("pay")]], approvalTools);
  const otherCall = { ...createCall("pay"), callId: "other" };
  const otherAgent = createAgent([[otherCall], [assistantMessage("other reply")]], approvalTools);
  const run = await runner.run(agent, "question", { session, context });
  const otherRun = await runner.run(otherAgent, [user("other question")], { session, context });
  for (const { state } of [run, otherRun]) for (const call of state.getInterruptions()) state.approve(call);
  const resumeOtherRun = () => runner.run(otherAgent, otherRun.state, { session });
  agent.model = createAgent([[summary, assistantMessage("reply")]], [], resumeOtherRun).model;
  await runner.run(agent, run.state, { session });
  expect(await session.getItems()).toEqual(expect.arrayContaining([summary, user("other question")]));
});

const otherSummary = { ...summary, encrypted_content: "other summary" };

test("refuses the second of two summaries of an empty history", async () => {
  const session = new QcommitSession(cluster.client, randomUUID());
  const run = runTurn(session, false, () =>
    runner.run(createAgent([[otherSummary, assistantMessage("other reply")]]), "other question", { session }),
  );
  await expect(run).rejects.toThrow(HistoryChangedError);
  expect(await session.getItems()).toEqual([otherSummary, reply]);
});

test("does not attribute a compaction to a run that compacted and paused meanwhile", async () => {
  const [{ session }, context] = [await createSessions(), new RunContext()];
  const pauseOtherRun = AsyncLocalStorage.bind(async () => {
    const agent = createAgent([[otherSummary, createCall("pay")]], approvalTools);
    const { state } = await runner.run(agent, "other question", { session, context });
    for (const interruption of state.getInterruptions()) state.approve(interruption);
  });
  await expect(runTurn(session, false, pauseOtherRun, context)).rejects.toThrow(HistoryChangedError);
  expect(await session.getItems()).toContainEqual(otherSummary);
});

test("refuses the summary of a run whose pending call the runner did not store", async () => {
  const { session } = await createSessions();
  const run = runWithApproval(await session.getSessionId(), {
    outputs: [[createCall("pay"), otherSummary]],
    newClient: "without token",
  });
  await expect(run).rejects.toThrow("resumeToken");
  expect(await session.getItems()).toEqual([otherSummary]);
});

describe.each<[string, AgentOutputItem[]]>([
  ["ends with a compaction item", [assistantMessage("other reply"), otherSummary]],
  ["pauses with the same call ID", [createCall("pay")]],
  ["pauses with another call ID", [{ ...createCall("pay"), callId: "other" }]],
])("after another run that %s", (name, otherOutput) => {
  const cases = [false, true].flatMap((deletes) =>
    [false, true].flatMap((sharesContext) => [false, true].map((rejects) => ({ deletes, sharesContext, rejects }))),
  );

  test.each(cases)("a resumed run compacts only its own input: %o", async ({ deletes, sharesContext, rejects }) => {
    const { session, otherSession } = await createSessions();
    const context = sharesContext ? new RunContext() : undefined;
    const agent = createAgent([[createCall("pay")], otherOutput, [summary, assistantMessage("reply")]], approvalTools);
    const pausedRun = await runner.run(agent, "question", { session, context });
    if (deletes) await otherSession.clearSession();
    const otherRun = runner.run(agent, [user("other question")], { session: otherSession, context });
    if (sharesContext && otherOutput.includes(otherSummary)) {
      await expect(otherRun).rejects.toThrow("Pass a new RunContext");
      expect(await session.getItems()).toHaveLength(deletes ? 0 : 4);
      return;
    }
    for (const { state } of [await otherRun, pausedRun]) {
      for (const interruption of state.getInterruptions()) state[rejects ? "reject" : "approve"](interruption);
    }
    const run = runner.run(agent, pausedRun.state, { session });
    const isAmbiguous = sharesContext || rejects || name === "pauses with the same call ID";
    const isRefused = deletes || otherOutput.includes(otherSummary) || isAmbiguous;
    if (isRefused) await expect(run).rejects.toThrow(HistoryChangedError);
    else expect(await run.then(() => session.getItems())).toContainEqual(summary);
    const items = await session.getItems();
    expect(items).toContainEqual(otherOutput.includes(otherSummary) ? otherSummary : user("other question"));
    if (deletes) expect(items).not.toContainEqual(summary);
  });
});

const readErrors = [new StoreUnavailableError("the store is down"), new UnavailableError("the read timed out")];

test.each(readErrors)("stores a pending call although the read of the history fails with $name", async (readError) => {
  const { session } = await createSessions();
  const readAll = vi.spyOn(cluster.client, "readAll");
  onTestFinished(() => readAll.mockRestore());
  const failReads = () => void readAll.mockRejectedValue(readError);
  const result = await runner.run(createAgent([[createCall("pay")]], approvalTools, failReads), "question", {
    session,
  });
  readAll.mockRestore();
  expect(result.interruptions).toHaveLength(1);
  expect((await session.getItems()).at(-1)).toMatchObject(createCall("pay"));
});

describe.each(["stored", "unstored", "summarized"])(
  "a rejected run with a shared RunContext and a %s pause",
  (pause) => {
    const cases = [false, true].flatMap((deletes) =>
      ["fails", "pauses", "pauses with the same call ID"].map((laterRun) => ({ deletes, laterRun })),
    );

    test.each(cases)("is not attributed to a later run: %o", async ({ deletes, laterRun }) => {
      const [{ session, otherSession }, context] = [await createSessions(), new RunContext()];
      const readAll = vi.spyOn(cluster.client, "readAll");
      onTestFinished(() => readAll.mockRestore());
      const output = pause === "summarized" ? [createCall("pay"), otherSummary] : [createCall("pay")];
      const agent = createAgent([output, [summary, assistantMessage("reply")]], approvalTools, () => {
        if (pause === "unstored") readAll.mockRejectedValue(new StoreUnavailableError("the store is down"));
      });
      const { state } = await runner.run(agent, "question", { session, context });
      readAll.mockRestore();
      if (deletes) await otherSession.clearSession();
      await otherSession.addItems([user("cancel")]);
      if (laterRun === "fails") await failTurn(session, context);
      else {
        const call = laterRun === "pauses" ? { ...createCall("pay"), callId: "other" } : createCall("pay");
        const result = await runner.run(createAgent([[call]], approvalTools), "other question", { session, context });
        for (const interruption of result.interruptions) result.state.reject(interruption);
      }
      for (const interruption of state.getInterruptions()) state.reject(interruption);
      await expect(runner.run(agent, state, { session })).rejects.toThrow(HistoryChangedError);
      const items = await otherSession.getItems();
      expect(items).toContainEqual(user("cancel"));
      if (deletes) expect(items).not.toContainEqual(summary);
      await session.clearSession();
      await runTurn(session, false);
      expect(await session.getItems()).toEqual([summary, reply]);
    });
  },
);

test("tracks a rejection beyond the compaction of another run with its RunContext", async () => {
  const [{ session }, context] = [await createSessions(), new RunContext()];
  const agent = createAgent([[createCall("pay")], [summary, assistantMessage("reply")]], approvalTools);
  const { state } = await runner.run(agent, "question", { session, context });
  for (const interruption of state.getInterruptions()) state.reject(interruption);
  await session.clearSession();
  await expect(runTurn(session, false, undefined, context)).rejects.toThrow(HistoryChangedError);
  await failTurn(session, context);
  await expect(runner.run(agent, state, { session })).rejects.toThrow(HistoryChangedError);
  expect(await session.getItems()).toEqual([]);
});

test.each(["approve", "reject"] as const)("does not use the pause of a finished run after %s", async (decision) => {
  const [{ session }, context] = [await createSessions(), new RunContext()];
  const output = decision === "approve" ? [createCall("pay"), otherSummary] : [{ ...createCall("pay"), callId: "own" }];
  const agent = createAgent([output, [summary, assistantMessage("reply")]], approvalTools);
  let { state } = await runner.run(agent, "question", {
    session,
    context: decision === "approve" ? context : new RunContext(),
  });
  const otherAgent = createAgent([[createCall("pay")], [assistantMessage("other reply")]], approvalTools);
  const otherRun = await runner.run(otherAgent, [user("other question")], { session, context });
  for (const interruption of otherRun.interruptions) otherRun.state.approve(interruption);
  await runner.run(otherAgent, otherRun.state, { session });
  if (decision === "reject") {
    state = await RunState.fromStringWithContext(agent, state.toString(), context, { contextStrategy: "replace" });
  }
  for (const interruption of state.getInterruptions()) state[decision](interruption);
  const run = runner.run(agent, state, { session });
  if (decision === "reject") await expect(run).rejects.toThrow(HistoryChangedError);
  else expect(await run.then(() => session.getItems())).toHaveLength(6);
  expect(await session.getItems()).toContainEqual(user("other question"));
});

describe.each(["pay", "nested"])("sequential runs with one RunContext and a rejection in the tool %s", (toolName) => {
  test.each([false, true])("store each summary, with a compaction by the rejected run %s", async (compacts) => {
    const [{ session }, context] = [await createSessions(), new RunContext()];
    await runner.run(createAgent([[assistantMessage("reply")]]), "first question", { session, context });
    const innerAgent = createAgent([[createCall("pay")], [assistantMessage("not paid")]], approvalTools);
    const agentTool = innerAgent.clone({ name: "inner" }).asTool({ toolName: "nested", toolDescription: "nested" });
    const finalOutput = [...(compacts ? [otherSummary] : []), assistantMessage("not paid")];
    const agent = createAgent([[createCall(toolName)], finalOutput], [...approvalTools, agentTool]);
    const { state } = await runner.run(agent, "second question", { session, context });
    for (const interruption of state.getInterruptions()) state.reject(interruption);
    const resumeToken = session.getResumeToken(context);
    const resumedSession = new QcommitSession(cluster.client, await session.getSessionId(), { resumeToken });
    await runner.run(agent, state, { session: resumedSession });
    if (compacts) expect(await session.getItems()).toEqual([otherSummary, reply]);
    await runTurn(session, false, undefined, context);
    expect(await session.getItems()).toEqual([summary, reply]);
  });
});

test("keeps the history and asks for resumeToken if a run resumes in another process without it", async () => {
  const { session } = await createSessions();
  const run = runWithApproval(await session.getSessionId(), { newClient: "without token" });
  await expect(run).rejects.toThrow("resumeToken");
  expect(await session.getItems()).toContainEqual(user("secret"));
});

test.each(["lost turn", "cleared"])(
  "does not adopt the pause of the RunContext of another run: %s",
  async (variant) => {
    const [{ session }, context] = [await createSessions(), new RunContext()];
    const agent = createAgent([[createCall("pay")], [summary, assistantMessage("reply")]], approvalTools);
    const paused = await runner.run(agent, "question", { session });
    if (variant === "cleared") await session.clearSession();
    const otherAgent = createAgent([[{ ...createCall("pay"), callId: "other" }]], approvalTools);
    await runner.run(otherAgent, "other question", { session, context });
    const expected = await session.getItems();
    const state = await RunState.fromStringWithContext(agent, paused.state.toString(), context, {
      contextStrategy: "replace",
    });
    for (const interruption of state.getInterruptions()) state.reject(interruption);
    await expect(runner.run(agent, state, { session })).rejects.toThrow(HistoryChangedError);
    expect(await session.getItems()).toEqual(expected);
  },
);

test.each([0, 1])("resumeToken identifies pause %i of two with the same call ID", async (pauseIndex) => {
  const { session } = await createSessions();
  const finalOutput = [summary, assistantMessage("reply")];
  const agent = createAgent([[createCall("pay")], [createCall("pay")], finalOutput, finalOutput], approvalTools);
  const firstRun = await runner.run(agent, [user("first")], { session });
  const secondRun = await runner.run(agent, [user("second")], { session });
  const { state: pausedState, runContext } = pauseIndex === 0 ? firstRun : secondRun;
  const resumeRun = async (resumeToken?: string) => {
    const state = await RunState.fromString(agent, pausedState.toString());
    for (const interruption of state.getInterruptions()) state.reject(interruption);
    await runner.run(agent, state, {
      session: new QcommitSession(cluster.client, await session.getSessionId(), { resumeToken }),
    });
  };
  const items = await session.getItems();
  await expect(resumeRun()).rejects.toThrow("resumeToken");
  expect(await session.getItems()).toEqual(items);
  await resumeRun(session.getResumeToken(runContext));
  expect(await session.getItems()).toEqual([summary, ...(pauseIndex === 0 ? items.slice(-2) : []), reply]);
});

test("refuses a damaged resumeToken, and that of another session", async () => {
  const { session } = await createSessions();
  const { runContext } = await runner.run(createAgent([[createCall("pay")]], approvalTools), "question", { session });
  const [sessionId, resumeToken] = [await session.getSessionId(), session.getResumeToken(runContext)];
  expect(() => new QcommitSession(cluster.client, "other", { resumeToken })).toThrow("getResumeToken");
  expect(() => new QcommitSession(cluster.client, sessionId, { resumeToken: resumeToken?.slice(0, -4) })).toThrow(
    "getResumeToken",
  );
});

test.each(["beforePause", "duringPause"])("a run does not recreate a session that is deleted %s", async (hookName) => {
  const sessionId = await (await createSessions()).session.getSessionId();
  const run = runWithApproval(sessionId, { [hookName]: () => cluster.client.delete(sessionId) });
  await expect(run).rejects.toThrow("was deleted after the run's read");
  expect((await cluster.client.readAll(sessionId)).version).toBe(0);
});

test.each([true, false])(
  "a deserialized run compacts after a failed resumption unless they share a RunContext: %s",
  async (sharesContext) => {
    const [{ session }, context] = [await createSessions(), sharesContext ? new RunContext() : undefined];
    const agent = createAgent([[createCall("pay")]], approvalTools);
    const failedRun = await runner.run(agent, "question", { session, context });
    for (const interruption of failedRun.interruptions) failedRun.state.reject(interruption);
    agent.model = createAgent([], [], () => Promise.reject(new Error("rate limit"))).model;
    await expect(runner.run(agent, failedRun.state, { session })).rejects.toThrow("rate limit");
    agent.model = createAgent([
      [{ ...createCall("pay"), callId: "second" }],
      [summary, assistantMessage("reply")],
    ]).model;
    const paused = await runner.run(agent, "second question", { session, context });
    const [state, items] = [await RunState.fromString(agent, paused.state.toString()), await session.getItems()];
    for (const interruption of state.getInterruptions()) state.reject(interruption);
    const resumeToken = sharesContext ? undefined : session.getResumeToken(paused.runContext);
    const resumedSession = new QcommitSession(cluster.client, await session.getSessionId(), { resumeToken });
    const run = runner.run(agent, state, { session: resumedSession });
    if (sharesContext) await expect(run).rejects.toThrow("Pass a new RunContext");
    else await run;
    expect(await session.getItems()).toEqual(sharesContext ? items : [summary, reply]);
  },
);

describe.each(["addItems", "getItems"])("a subclass that trims the history in %s", (overriddenMethod) => {
  const cases = ["clearSession", "popItem", "replaceItems"].flatMap((method) =>
    [overriddenMethod === "getItems" ? 0 : 2, 3].map((keptCount) => ({ method, keptCount })),
  );

  test.each(cases)("behaves like MemorySession: %o", async ({ method, keptCount }) => {
    function addTrimming(session: MemorySession | QcommitSession, readCount = 0) {
      const [getItems, addItems] = [session.getItems.bind(session), session.addItems.bind(session)];
      async function trimHistory() {
        const items = await getItems();
        if (items.length <= keptCount) return;
        const keptItems = items.slice(items.length - keptCount);
        if (method === "replaceItems" && "replaceItems" in session) return session.replaceItems(keptItems);
        if (method === "popItem") while (await session.popItem());
        else await session.clearSession();
        await addItems(keptItems);
      }
      session.getItems = async () => {
        if (overriddenMethod === "getItems" && readCount++ === 0) await trimHistory();
        return getItems();
      };
      if (overriddenMethod === "addItems")
        session.addItems = (items: AgentInputItem[]) => addItems(items).then(trimHistory);
      return session;
    }
    async function recordHistories(openSession: (resumeToken?: string) => Promise<MemorySession | QcommitSession>) {
      const histories: AgentInputItem[][] = [];
      for (const prefix of [[], [], [], [summary]]) {
        const call = { ...createCall("pay"), callId: `call-${histories.length}` };
        const agent = createAgent([[call], [...prefix, assistantMessage("reply")]], approvalTools);
        const session = addTrimming(await openSession());
        const { state, runContext } = await runner.run(agent, "question", { session });
        for (const interruption of state.getInterruptions()) state.reject(interruption);
        const resumeToken = "getResumeToken" in session ? session.getResumeToken(runContext) : undefined;
        await runner.run(agent, state, { session: addTrimming(await openSession(resumeToken), 1) });
        histories.push(await (await openSession()).getItems());
      }
      return histories;
    }
    const sessionId = randomUUID();
    let memorySession = new MemorySession();
    const expected = await recordHistories(async () => {
      const initialItems = await MemorySession.prototype.getItems.call(memorySession);
      return (memorySession = new MemorySession({ initialItems }));
    });
    const openSession = (resumeToken?: string) =>
      Promise.resolve(new QcommitSession(cluster.client, sessionId, { resumeToken }));
    expect(await recordHistories(openSession)).toEqual(expected);
  });
});

test.each(["addItems", "clearSession"])("a run's own deletion does not hide another writer's %s", async (method) => {
  const [{ session, otherSession }, context] = [await createSessions(), new RunContext()];
  const { ownership } = await session.getItemsWithCompactionOwnership(context);
  await otherSession.addItems([user("cancel")]);
  const items = await session.getItems();
  if (method === "clearSession") await otherSession.clearSession();
  const rewriteHistory = async () => {
    await session.clearSession(context);
    await session.addItemsWithCompactionOwnership(items, ownership, context);
    await session.replaceHistoryWithCompaction([summary], context);
  };
  await expect(rewriteHistory()).rejects.toThrow(HistoryChangedError);
  expect(await session.getItems()).toEqual(method === "clearSession" ? [] : items);
});

test.each([false, true])("keeps the token of a resumption that stores nothing, with deletion %s", async (deletes) => {
  let { session } = await createSessions();
  const sessionId = await session.getSessionId();
  const agent = createAgent([[createCall("pay")], [summary, assistantMessage("reply")]], approvalTools);
  let result = await runner.run(agent, "question", { session });
  const resumeRun = async (approves: boolean) => {
    const state = await RunState.fromString<undefined, typeof agent>(agent, result.state.toString());
    if (approves) for (const interruption of state.getInterruptions()) state.approve(interruption);
    const resumeToken = session.getResumeToken(result.runContext);
    session = new QcommitSession(await cluster.connect(), sessionId, { resumeToken });
    result = await runner.run(agent, state, { session });
  };
  await resumeRun(false);
  if (deletes) {
    await cluster.client.delete(sessionId);
    await expect(resumeRun(true)).rejects.toThrow("was deleted after the run's read");
  } else {
    await resumeRun(true);
    expect(session.getResumeToken(result.runContext)).toBeUndefined();
  }
  expect(await session.getItems()).toEqual(deletes ? [] : [summary, reply]);
});

test.each([false, true])("an old state does not pass for a later pause, with alwaysReject %s", async (alwaysReject) => {
  const { session } = await createSessions();
  const laterCall = { ...createCall("pay"), ...(alwaysReject && { callId: "later" }) };
  const agent = createAgent([[createCall("pay")], [laterCall], [summary, assistantMessage("reply")]], approvalTools);
  const state = await RunState.fromString(agent, (await runner.run(agent, "question", { session })).state.toString());
  await session.clearSession();
  await runner.run(agent, "later question", { session });
  const expected = await session.getItems();
  for (const interruption of state.getInterruptions()) state.reject(interruption, { alwaysReject });
  await expect(runner.run(agent, state, { session })).rejects.toThrow("resumeToken");
  expect(await session.getItems()).toEqual(expected);
});
