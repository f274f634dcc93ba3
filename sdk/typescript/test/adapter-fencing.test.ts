import { EventEmitter, once } from "node:events";
import type { AgentInputItem } from "@openai/agents";
import { expect, test } from "vitest";
import { QcommitSessionStore } from "../src/claude-agent-sdk.js";
import { InvalidArgumentError, WriterFencedError } from "../src/index.js";
import { QcommitSaver } from "../src/langgraph.js";
import { QcommitSession } from "../src/openai-agents.js";
import { createChat, getExpectedTexts } from "./chat-graph.js";
import { useCluster } from "./cluster.js";

const cluster = useCluster();

const createItem = (content: string): AgentInputItem => ({ role: "user", content });

test.each(["async", "exit"] as const)(
  "a stalled graph run with durability %s cannot hide its successor",
  async (mode) => {
    const [stalled, successor] = [new QcommitSaver(cluster.client), new QcommitSaver(await cluster.connect())];
    const stall = new EventEmitter();
    const beforeReply = () => stall.emit("start") && once(stall, "end");
    await stalled.acquireWriter(mode);
    await createChat(stalled).runTurn(mode, "first");
    const stalledRun = createChat(stalled, { beforeReply }).runTurn(mode, "stalled", mode);
    await once(stall, "start");
    await successor.acquireWriter(mode);
    await createChat(successor).runTurn(mode, "successor");
    const expected = await createChat(successor).readTexts(mode);
    stall.emit("end");
    await expect(stalledRun).rejects.toBeInstanceOf(WriterFencedError);
    await expect(stalled.prune([mode])).rejects.toBeInstanceOf(WriterFencedError);
    await expect(stalled.deleteThread(mode)).rejects.toBeInstanceOf(WriterFencedError);
    await expect(stalled.acquireWriter(mode)).rejects.toBeInstanceOf(InvalidArgumentError);
    expect(expected).toEqual(expect.arrayContaining(getExpectedTexts("first", "successor")));
    expect(await createChat(new QcommitSaver(cluster.client)).readTexts(mode)).toEqual(expected);
    await createChat(stalled).runTurn(`${mode}-other`, "unfenced");
  },
);

test("a saver acquires only its own thread, and can delete it", async () => {
  const inner = new QcommitSaver(cluster.client, { prefix: "outer/inner/" });
  const epoch = await inner.acquireWriter("a");
  await createChat(inner).runTurn("a", "first");
  await expect(new QcommitSaver(cluster.client, { prefix: "outer/" }).acquireWriter("inner/a")).rejects.toThrow(
    "prefix",
  );
  expect(await cluster.client.stat("outer/inner/a/log")).toMatchObject({
    writerEpoch: epoch,
    metadata: Buffer.from('{"langgraphPrefixSize":12}'),
  });
  await inner.deleteThread("a");
  await expect(createChat(inner).runTurn("a", "second")).rejects.toBeInstanceOf(WriterFencedError);
});

test("every write of a replaced Agents session is fenced", async () => {
  const stalled = new QcommitSession(cluster.client, "agents");
  const successor = new QcommitSession(cluster.client, "agents");
  await stalled.acquireWriter();
  await stalled.addItems([createItem("first")]);
  await successor.acquireWriter();
  await successor.clearSession();
  await successor.addItems([createItem("successor")]);
  const writes = [
    stalled.addItems([createItem("stalled")]),
    stalled.addItems([createItem("x".repeat(17 << 20))]),
    stalled.replaceItems([]),
    stalled.popItem(),
    stalled.clearSession(),
  ];
  await Promise.all(writes.map((write) => expect(write).rejects.toBeInstanceOf(WriterFencedError)));
  expect(await stalled.getItems()).toEqual([createItem("successor")]);
});

test("every write of a replaced Claude store is fenced", async () => {
  const [stalled, successor] = [new QcommitSessionStore(cluster.client), new QcommitSessionStore(cluster.client)];
  const key = { projectKey: "project", sessionId: "session" };
  const subagentKey = { ...key, subpath: "subagent" };
  await stalled.acquireWriter(key);
  expect([await stalled.load(key), await stalled.listSessions("project")]).toEqual([null, []]);
  await stalled.append(subagentKey, [{ type: "first" }]);
  await successor.acquireWriter(key);
  await successor.append(key, [{ type: "successor" }]);
  const writes = [
    stalled.append(key, [{ type: "stalled" }]),
    stalled.delete(subagentKey),
    stalled.append(key, [{ type: "x".repeat(17 << 20) }]),
    stalled.delete(key),
  ];
  await Promise.all(writes.map((write) => expect(write).rejects.toBeInstanceOf(WriterFencedError)));
  expect([await stalled.load(key), await stalled.load(subagentKey)]).toEqual([
    [{ type: "successor" }],
    [{ type: "first" }],
  ]);
});
