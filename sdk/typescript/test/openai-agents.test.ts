import { isDeepStrictEqual } from "node:util";
import {
  Agent,
  type AgentInputItem,
  MemorySession,
  OutputGuardrailTripwireTriggered,
  Runner,
  setTracingDisabled,
  tool,
  user,
} from "@openai/agents";
import { assistantMessage, functionCall, ScriptedModel } from "@openai/agents/testing";
import { expect, test, vi } from "vitest";
import { z } from "zod";
import { QcommitSession } from "../src/openai-agents.js";
import { decodeMessages, useCluster } from "./cluster.js";

setTracingDisabled(true);
const cluster = useCluster();

test("gives a run with another client the history of the previous run", async () => {
  const model = new ScriptedModel([
    [functionCall("get_weather", { city: "Oslo" }, { callId: "call-1" })],
    [assistantMessage("It snows.")],
    [assistantMessage("Oslo.")],
  ]);
  const parameters = z.object({ city: z.string() });
  const tools = [tool({ name: "get_weather", description: "Returns the weather.", parameters, execute: () => "snow" })];
  const agent = new Agent({ name: "assistant", model, tools });
  const runner = new Runner({ tracingDisabled: true });
  await runner.run(agent, "Weather in Oslo?", { session: new QcommitSession(cluster.client, "agent") });
  const session = new QcommitSession(await cluster.connect(), "agent");
  expect((await runner.run(agent, "Which city?", { session })).finalOutput).toBe("Oslo.");
  const history = [
    { content: "Weather in Oslo?" },
    { type: "function_call", callId: "call-1" },
    { type: "function_call_result", output: { text: "snow" } },
    { content: [{ text: "It snows." }] },
    { content: "Which city?" },
  ];
  expect(model.calls[2]?.request.input).toMatchObject(history);
  expect(await session.getItems()).toMatchObject([...history, { content: [{ text: "Oslo." }] }]);
});

test("returns each item to exactly one of the concurrent popItem calls", async () => {
  const items = Array.from({ length: 20 }, (_, index) => user(String(index)));
  const first = new QcommitSession(cluster.client, "pop");
  const second = new QcommitSession(await cluster.connect(), "pop");
  expect(await first.popItem()).toBeUndefined();
  await first.addItems(items);
  const popped = await Promise.all(items.map((_, index) => (index % 2 ? first : second).popItem()));
  expect(popped).toEqual(expect.arrayContaining(items));
  expect(await first.popItem()).toBeUndefined();
});

test("limits, replaces, mutates and clears the history", async () => {
  const session = new QcommitSession(cluster.client, "replace");
  const createCall = (name: string) =>
    ({ type: "function_call", callId: "call-1", name, arguments: "{}" }) satisfies AgentInputItem;
  await session.addItems([user("a"), user("b"), user("c")]);
  expect(await session.getItems(2)).toEqual([user("b"), user("c")]);
  expect(await session.getItems(0)).toEqual([]);
  await session.replaceItems([user("summary"), createCall("before"), user("d")]);
  await session.applyHistoryMutations({
    mutations: [{ type: "replace_function_call", callId: "call-1", replacement: createCall("after") }],
  });
  expect(await session.getItems()).toEqual([user("summary"), createCall("after"), user("d")]);
  await session.clearSession();
  expect(await session.getItems()).toEqual([]);
});

test("restores binary data and unpaired surrogates", async () => {
  const session = new QcommitSession(cluster.client, "binary");
  const output = { type: "image", image: { data: Uint8Array.of(0, 255), mediaType: "image/png" } } as const;
  const items: AgentInputItem[] = [
    user("\ud83d"),
    { type: "function_call_result", callId: "call-1", name: "render", status: "completed", output },
  ];
  await session.addItems(items);
  expect(await session.getItems()).toEqual(items);
});

test.each(["text", "null", '{"score":NaN}', '{"text":"\xff"}'])("skips and keeps the message %s", async (text) => {
  const session = new QcommitSession(cluster.client, text);
  await session.addItems([user("a"), user("b")]);
  await cluster.client.commit(text, [Buffer.from(text, "latin1")]);
  expect(await session.getItems()).toEqual([user("a"), user("b")]);
  expect(await session.getItems(1)).toEqual([user("b")]);
  for (const expected of [user("b"), user("a"), undefined]) expect(await session.popItem()).toEqual(expected);
  expect((await cluster.client.read(text)).messages).toEqual([Buffer.from(text, "latin1")]);
});

test("keeps the bytes of the messages that a mutation does not change", async () => {
  const session = new QcommitSession(cluster.client, "mutate");
  const replacement = { type: "function_call", callId: "call-1", name: "after", arguments: "{}" } as const;
  const messages = ['{"id": 9007199254740993}', "text", '{"id": 9007199254740992}'];
  await session.addItems([{ ...replacement, name: "before" }]);
  await cluster.client.commit("mutate", messages);
  await session.applyHistoryMutations({
    mutations: [{ type: "replace_function_call", callId: "call-1", replacement }],
  });
  expect(decodeMessages(await cluster.client.read("mutate"))).toEqual([JSON.stringify(replacement), ...messages]);
});

test("applies concurrent operations of one client in call order", async () => {
  const session = new QcommitSession(cluster.client, "order");
  const items = Array.from({ length: 300 }, (_, index) => user(String(index)));
  const [, popped] = await Promise.all([
    session.addItems(items),
    Promise.all(items.map(() => session.popItem())),
    session.addItems([user("last")]),
  ]);
  expect(popped).toEqual(items.toReversed());
  expect(await session.getItems()).toEqual([user("last")]);
});

test("does not replace the items of another writer", async () => {
  const session = new QcommitSession(cluster.client, "conditional");
  const { version } = await session.getItemsWithVersion();
  await session.addItems([user("a")]);
  await expect(session.replaceItems([], { expectedVersion: version })).rejects.toMatchObject({
    code: "version_conflict",
  });
  expect(await session.getItems()).toEqual([user("a")]);
});

type AnySession = MemorySession | QcommitSession;
type Operation = (session: AnySession) => Promise<unknown>;
const createItem = (content: string): AgentInputItem => ({ role: "user", content });
const largeItem = createItem("é".repeat(9 << 20));

/** Compares the result of each operation, and the history after it. */
async function compareWithMemorySession(sessionId: string, operations: Operation[]): Promise<void> {
  const reference = new MemorySession();
  for (const [index, operation] of operations.entries()) {
    const getOutcome = async (session: AnySession) => {
      const result = await operation(session).catch((error: unknown) => (error as Error).constructor);
      return [result, await session.getItems(), await session.getItems(2)];
    };
    const actual = await getOutcome(new QcommitSession(cluster.client, sessionId));
    expect(isDeepStrictEqual(actual, await getOutcome(reference)), `operation ${index}`).toBe(true);
  }
}

function appendItems(operationId: string, items: AgentInputItem[]): Operation {
  return (session) => session.applyHistoryTransaction({ operationId, transaction: { type: "append_items", items } });
}

function replaceSuffix(
  operationId: string,
  expectedSuffix: AgentInputItem[],
  replacement: AgentInputItem[],
): Operation {
  const transaction = { type: "replace_suffix", expectedSuffix, replacement } as const;
  return (session) => session.applyHistoryTransaction({ operationId, transaction });
}

test("has every method of MemorySession", () => {
  const names = Object.getOwnPropertyNames(MemorySession.prototype);
  expect(Object.getOwnPropertyNames(QcommitSession.prototype)).toEqual(expect.arrayContaining(names));
});

test("keeps the executed tool calls after a tripped output guardrail like MemorySession", async () => {
  const runAgent = async (session: AnySession) => {
    const model = new ScriptedModel([[functionCall("pay", {}, { callId: "call-1" })], [assistantMessage("blocked")]]);
    const tools = [tool({ name: "pay", description: "Pays.", parameters: z.object({}), execute: () => "paid" })];
    const execute = () => Promise.resolve({ tripwireTriggered: true, outputInfo: null });
    const agent = new Agent({ name: "assistant", model, tools, outputGuardrails: [{ name: "block", execute }] });
    const run = new Runner({ tracingDisabled: true }).run(agent, "Pay.", { session });
    await expect(run).rejects.toThrow(OutputGuardrailTripwireTriggered);
    return session.getItems();
  };
  const items = await runAgent(new QcommitSession(cluster.client, "guardrail"));
  expect(items.map(({ type }) => type)).toEqual(["message", "function_call", "function_call_result"]);
  expect(items).toEqual(await runAgent(new MemorySession()));
});

test("applies each transaction once like MemorySession", async () => {
  const [a, b, c] = [createItem("a"), createItem("b"), createItem("c")];
  await compareWithMemorySession("transactions", [
    appendItems("1", [a, b]),
    appendItems("1", [{ content: "a", role: "user" }, b]),
    appendItems("1", [a]),
    appendItems(" ", [a]),
    replaceSuffix("2", [a], [c]),
    replaceSuffix("2", [c, a, b], []),
    replaceSuffix("2", [b], [c]),
    replaceSuffix("3", [a, c], [b, a]),
    replaceSuffix("2", [b], [c]),
    replaceSuffix("4", [a], []),
    (session) => session.popItem(),
    (session) => session.popItem(),
    appendItems("1", [a, b]),
    (session) => session.clearSession(),
    appendItems("1", [c]),
  ]);
});

test("keeps items and batches that exceed a commit like MemorySession", async () => {
  const small = createItem("small");
  await compareWithMemorySession("large", [
    (session) => Promise.all([session.addItems([small, largeItem, small]), session.addItems([small])]),
    (session) => session.popItem(),
    (session) => session.popItem(),
    replaceSuffix("1", [largeItem], [small]),
    (session) => session.addItems(Array.from({ length: 10_001 }, () => small)),
    (session) => session.popItem(),
  ]);
});

test.each(["append", "pop", "clear", "replace", "crash"] as const)(
  "applies a write in parts atomically against a concurrent %s",
  async (action) => {
    const client = await cluster.connect();
    const otherSession = new QcommitSession(cluster.client, `parts/${action}`);
    const [first, second] = [user("first"), user("second")];
    await otherSession.addItems([first]);
    const { run, expected } = {
      append: { run: () => otherSession.addItems([second]), expected: [first, second, largeItem] },
      pop: { run: () => otherSession.popItem(), expected: [largeItem] },
      clear: { run: () => otherSession.clearSession(), expected: [largeItem] },
      replace: { run: () => otherSession.replaceItems([largeItem]), expected: [largeItem, largeItem] },
      crash: { run: () => Promise.reject(new Error("crash")), expected: [first] },
    }[action];
    const commit = client.commit.bind(client);
    vi.spyOn(client, "commit")
      .mockImplementationOnce(commit)
      .mockImplementationOnce((...args) => run().then(() => commit(...args)));
    const write = new QcommitSession(client, `parts/${action}`).addItems([largeItem]);
    await (action === "crash" ? expect(write).rejects.toThrow("crash") : write);
    expect(JSON.stringify(await otherSession.getItems()) === JSON.stringify(expected)).toBe(true);
    expect(JSON.stringify(await otherSession.getItems(1)) === JSON.stringify(expected.slice(-1))).toBe(true);
  },
);

test("completes an append in parts while another worker appends before each of its commits", async () => {
  const [client, otherSession] = [await cluster.connect(), new QcommitSession(cluster.client, "busy")];
  const commit = client.commit.bind(client);
  const spy = vi.spyOn(client, "commit").mockImplementation(async (...args) => {
    expect(spy.mock.calls.length).toBeLessThan(10);
    await otherSession.addItems([createItem("small")]);
    return commit(...args);
  });
  await new QcommitSession(client, "busy").addItems([largeItem]);
  const expected = [...spy.mock.calls.map(() => createItem("small")), largeItem];
  expect(isDeepStrictEqual(await otherSession.getItems(), expected)).toBe(true);
});

test("refuses a compaction that names no run, and says what to call", async () => {
  const session = new QcommitSession(cluster.client, "compaction");
  await session.addItems([user("a")]);
  await expect(session.replaceHistoryWithCompaction(await session.getItems())).rejects.toMatchObject({
    code: "history_changed",
    message: expect.stringContaining("replaceItems with expectedVersion") as string,
  });
  expect(await session.getItems()).toEqual([user("a")]);
});
