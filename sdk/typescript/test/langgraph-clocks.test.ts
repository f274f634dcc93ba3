// The order of a thread's checkpoints if a clock steps during a run.
import { AsyncLocalStorage } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Annotation, END, START, StateGraph } from "@langchain/langgraph";
import { expect, onTestFinished, test, vi } from "vitest";
import { QcommitSaver } from "../src/langgraph.js";
import { createThreadConfig } from "./chat-graph.js";
import { useCluster } from "./cluster.js";
import { collectItems } from "./thread-copies.js";

const cluster = useCluster();
const stepMs = 60_000;
const createList = () => Annotation<string[]>({ reducer: (a, b) => a.concat(b), default: () => [] });

/** Returns a function that sets the offset of this process's wall clock. */
function mockClock() {
  const [getTime, clock] = [Date.now, vi.spyOn(Date, "now")];
  onTestFinished(() => clock.mockRestore());
  return (offsetMs: number) => void clock.mockImplementation(() => getTime() + offsetMs);
}

function createGraph(checkpointer: QcommitSaver, beforeReply?: () => unknown) {
  return new StateGraph(Annotation.Root({ texts: createList() }))
    .addNode("model", async ({ texts }) => (await beforeReply?.(), { texts: [`re ${texts.at(-1)}`] }))
    .addEdge(START, "model")
    .compile({ checkpointer });
}

test.each(["worker", "leader"])("a stalled checkpoint hides no turn after a step of the %s's clock", async (owner) => {
  const [config, setClockOffset] = [createThreadConfig(randomUUID()), mockClock()];
  const [client, otherClient] = [await cluster.connect(), await cluster.connect()];
  const [commit, commitOther] = [client.commit.bind(client), otherClient.commit.bind(otherClient)];
  otherClient.commit = (sessionId, messages, options) => {
    const records = messages.map((message) => JSON.stringify({ ...JSON.parse(String(message)), clockId: "other" }));
    return commitOther(sessionId, records, options);
  };
  const runOutsideNode = AsyncLocalStorage.snapshot();
  let [isReplying, hasStalled] = [false, false];
  const ages: unknown[] = [];
  client.commit = async (sessionId, messages, options) => {
    const records = messages.map((message) => JSON.parse(String(message)) as { kind: string; age?: number });
    if (isReplying && !hasStalled && records.some(({ kind }) => kind === "checkpoint")) {
      hasStalled = true;
      // The stall exceeds the transit time of the run's last commit, which is the error of its estimate.
      await sleep(performance.now() - startTime + 100);
      await runOutsideNode(() => createGraph(new QcommitSaver(otherClient)).invoke({ texts: ["2"] }, config));
      if (owner === "worker") setClockOffset(-stepMs);
    } else if (hasStalled) {
      ages.push(...records.flatMap(({ age }) => age ?? []));
      // A lower age has the effect of a later commit time.
      if (owner === "leader") messages = records.map((record) => JSON.stringify({ ...record, age: -stepMs }));
    }
    return commit(sessionId, messages, options);
  };
  const startTime = performance.now();
  const graph = createGraph(new QcommitSaver(client), () => sleep(2).then(() => (isReplying = true)));
  await graph.invoke({ texts: ["1"] }, { ...config, durability: "sync" });
  expect(ages.at(-1)).toBeGreaterThanOrEqual(100);
  expect((await createGraph(new QcommitSaver(cluster.client)).getState(config)).values).toEqual({
    texts: ["1", "2", "re 2"],
  });
});

test.each(["sync", "async", "exit"] as const)(
  "a replay keeps a subgraph's memory after a step: %s",
  async (durability) => {
    const [config, setClockOffset] = [{ ...createThreadConfig(randomUUID()), durability }, mockClock()];
    const saver = new QcommitSaver(cluster.client);
    const agent = new StateGraph(Annotation.Root({ notes: createList() }))
      .addNode("think", () => ({}))
      .addEdge(START, "think")
      .compile({ checkpointer: true });
    const graph = new StateGraph(Annotation.Root({ count: Annotation<number>, notes: Annotation<string[]> }))
      .addNode("agent", async ({ count }, nodeConfig) => {
        const { notes } = await agent.invoke({ notes: [`${count}`] }, nodeConfig);
        if (count === 1) setClockOffset(-stepMs);
        return { count: count + 1, notes };
      })
      .addNode("approve", () => ({}))
      .addEdge(START, "agent")
      .addConditionalEdges("agent", ({ count }) => (count === 2 ? "approve" : END))
      .addEdge("approve", "agent")
      .compile({ checkpointer: saver, interruptBefore: ["approve"] });
    await graph.invoke({ count: 1 }, config);
    setClockOffset(0);
    const replayConfig = { ...(await graph.getState(config)).config, durability };
    expect((await graph.invoke(null, config)).notes).toEqual(["1", "2"]);
    const agentConfig = { configurable: { ...config.configurable, checkpoint_ns: "agent" } };
    const [previous] = await collectItems(saver.list(agentConfig, { before: replayConfig, limit: 1 }));
    expect(previous?.checkpoint.channel_values.notes).toEqual(["1"]);
    // With "exit", this replay continues the subgraph's latest state, also with MemorySaver.
    if (durability !== "exit") expect((await graph.invoke(null, replayConfig)).notes).toEqual(["1", "2"]);
  },
);

test("a prune keeps the early writes of a live run after a step", async () => {
  const [threadId, setClockOffset, saver] = [randomUUID(), mockClock(), new QcommitSaver(cluster.client)];
  const [put, runOutsideNode] = [saver.put.bind(saver), AsyncLocalStorage.snapshot()];
  const hasRecord = async (text: string) =>
    String((await cluster.client.readAll(`langgraph/${threadId}/log`)).messages).includes(text);
  saver.put = async (...parameters) => {
    if (parameters[2].step === 0) await vi.waitUntil(() => hasRecord("early write"), { timeout: 30_000 });
    if (parameters[2].step === 1) await runOutsideNode(() => new QcommitSaver(cluster.client).prune([threadId]));
    return put(...parameters);
  };
  const graph = new StateGraph(Annotation.Root({ texts: createList() }))
    .addNode("first", () => (setClockOffset(-stepMs), {}))
    .addNode("second", () => ({ texts: ["early write"] }))
    .addEdge(START, "first")
    .addEdge("first", "second")
    .compile({ checkpointer: saver });
  await graph.invoke({ texts: [] }, createThreadConfig(threadId));
  expect((await graph.getState(createThreadConfig(threadId))).values).toEqual({ texts: ["early write"] });
});
