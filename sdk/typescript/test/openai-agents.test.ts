import { Agent, type AgentInputItem, Runner, setTracingDisabled, tool, user } from "@openai/agents";
import { assistantMessage, functionCall, ScriptedModel } from "@openai/agents/testing";
import { expect, test } from "vitest";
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
  await session.replaceHistoryWithCompaction([user("summary"), createCall("before"), user("d")]);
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

test.each(["text", "null", '{"score":NaN}', '{"text":"\xff"}'])("skips and pops the message %s", async (text) => {
  const session = new QcommitSession(cluster.client, text);
  await session.addItems([user("a"), user("b")]);
  await cluster.client.commit(text, [Buffer.from(text, "latin1")]);
  expect(await session.getItems()).toEqual([user("a"), user("b")]);
  expect(await session.getItems(1)).toEqual([user("b")]);
  expect(await session.popItem()).toBeUndefined();
  expect(await session.popItem()).toEqual(user("b"));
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
