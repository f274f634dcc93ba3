// A run gets its whole history or fails, whatever a prune, a deletion or a restore has removed.
import { AsyncLocalStorage } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import type { RunnableConfig } from "@langchain/core/runnables";
import { Annotation, Command, DeltaChannel, interrupt, START, StateGraph } from "@langchain/langgraph";
import { emptyCheckpoint, uuid6 } from "@langchain/langgraph-checkpoint";
import { expect, test, vi } from "vitest";
import { HistoryChangedError } from "../src/index.js";
import { QcommitSaver } from "../src/langgraph.js";
import { createThreadConfig } from "./chat-graph.js";
import { useCluster } from "./cluster.js";

const cluster = useCluster();
const createList = () =>
  Annotation<string[]>({ reducer: (current, update) => current.concat(update), default: () => [] });
const createDeltaList = (snapshotFrequency = 1000) =>
  new DeltaChannel<string[], string[]>((current, updates) => current.concat(...updates), { snapshotFrequency });
const listState = Annotation.Root({ texts: createList() });

function createThread() {
  const threadId = randomUUID();
  const [saver, otherSaver] = [new QcommitSaver(cluster.client), new QcommitSaver(cluster.client)];
  const sessionId = `langgraph/${threadId}/log`;
  const readLog = async () => (await cluster.client.readAll(sessionId)).messages.map(String);
  const waitForRecord = (text: string) =>
    vi.waitUntil(async () => (await readLog()).some((message) => message.includes(text)), { timeout: 60_000 });
  return { threadId, sessionId, config: createThreadConfig(threadId), saver, otherSaver, readLog, waitForRecord };
}

function createGraph(checkpointer: QcommitSaver, snapshotFrequency?: number, beforeReply?: () => unknown) {
  const deltaState = Annotation.Root({ texts: createDeltaList(snapshotFrequency), files: createDeltaList() });
  return new StateGraph((snapshotFrequency ? deltaState : listState) as typeof deltaState)
    .addNode("model", async ({ texts }) => {
      await beforeReply?.();
      return { texts: [`re ${texts.at(-1)}`] };
    })
    .addEdge(START, "model")
    .compile({ checkpointer });
}

/** Its subgraph answers with the earlier questions, and interrupts at the question "pay". */
function createAgentGraph(checkpointer: QcommitSaver) {
  const fields = { question: Annotation<string>, answer: Annotation<string> };
  const agent = new StateGraph(Annotation.Root({ ...fields, memory: createList() }))
    .addNode("model", ({ question, memory }) => {
      if (question === "pay") interrupt("approve?");
      return { memory: [question], answer: memory.join() };
    })
    .addEdge(START, "model")
    .compile({ checkpointer: true });
  return new StateGraph(Annotation.Root(fields))
    .addNode("agent", agent)
    .addEdge(START, "agent")
    .compile({ checkpointer });
}

test.each(["async", "exit"] as const)(
  "replays a pruned subgraph from its state, with durability %s",
  async (durability) => {
    const { threadId, config, saver } = createThread();
    const graph = createAgentGraph(saver);
    for (const question of ["1", "2", "pay"]) await graph.invoke({ question }, { ...config, durability });
    await saver.prune([threadId]);
    const updatedConfig = await graph.updateState(config, { question: "3" }, START);
    await saver.prune([threadId]);
    expect((await graph.invoke(null, updatedConfig)).answer).toBe("1,2");
  },
);

test("fails a replay whose subgraph state is pruned after its start", async () => {
  const { threadId, config, saver, otherSaver } = createThread();
  const graph = createAgentGraph(saver);
  for (const question of ["1", "pay"]) await graph.invoke({ question }, config);
  const updatedConfig = await graph.updateState(config, { question: "2" }, START);
  await graph.invoke({ question: "3" }, config);
  const list = saver.list.bind(saver);
  saver.list = async function* (...args) {
    await otherSaver.prune([threadId]);
    yield* list(...args);
  };
  await expect(graph.invoke(null, updatedConfig)).rejects.toThrow('the state of subgraph "agent"');
});

test.each([undefined, 6])("refuses a pruned checkpoint, with snapshot frequency %s", async (snapshotFrequency) => {
  const { threadId, config, saver } = createThread();
  const graph = createGraph(saver, snapshotFrequency);
  await graph.invoke({ texts: ["1"] }, config);
  await graph.invoke({ texts: ["2"], files: ["file"] }, config);
  const prunedConfig = (await graph.getState(config)).config;
  const expected = await graph.invoke({ texts: ["3"] }, config);
  await saver.prune([threadId]);
  await expect(graph.invoke({ texts: ["edited"] }, prunedConfig)).rejects.toThrow(HistoryChangedError);
  await expect(graph.updateState(prunedConfig, { texts: ["edited"] }, "model")).rejects.toThrow(HistoryChangedError);
  const history: unknown[] = [];
  for await (const state of graph.getStateHistory(config)) history.push(state.values);
  expect(history).toEqual([expected]);
});

test("never shortens a delta channel that is pruned within getState", async () => {
  const { threadId, config, saver, otherSaver } = createThread();
  const graph = createGraph(saver, 4);
  const expected = await graph.invoke({ texts: ["1"] }, config);
  const getTuple = saver.getTuple.bind(saver);
  vi.spyOn(saver, "getTuple").mockImplementationOnce(async (tupleConfig) => {
    const tuple = await getTuple(tupleConfig);
    await createGraph(otherSaver, 4).invoke({ texts: ["2"] }, config);
    await otherSaver.prune([threadId]);
    return tuple;
  });
  const result = graph.getState(config).then(({ values }): unknown => values);
  expect(await result.catch((error: unknown) => error)).toBeOneOf([expected, expect.any(HistoryChangedError)]);
});

test("fails a run whose early writes a prune has removed", async () => {
  const { threadId, config, saver, otherSaver, waitForRecord } = createThread();
  const graph = createGraph(saver, 1000);
  await graph.invoke({ texts: ["1"] }, config);
  const put = saver.put.bind(saver);
  vi.spyOn(saver, "put").mockImplementationOnce(async (...args) => {
    await waitForRecord("re 2");
    await createGraph(otherSaver, 1000).invoke({ texts: ["3"] }, config);
    await otherSaver.prune([threadId]);
    return put(...args);
  });
  await expect(graph.invoke({ texts: ["2"] }, config)).rejects.toThrow(HistoryChangedError);
  expect((await graph.getState(config)).values).toMatchObject({ texts: ["1", "re 1", "3", "re 3"] });
});

test("fails a run whose thread has lost a delta write but no checkpoint", async () => {
  const { sessionId, config, saver, readLog, waitForRecord } = createThread();
  const graph = new StateGraph(Annotation.Root({ texts: createDeltaList() }))
    .addNode("fast", () => ({ texts: ["fast result"] }))
    .addNode("slow", async () => {
      await waitForRecord("fast result");
      await cluster.client.commit(sessionId, [], { truncateFrom: (await readLog()).length - 1 });
      return { texts: ["slow result"] };
    })
    .addEdge(START, "fast")
    .addEdge(START, "slow")
    .compile({ checkpointer: saver });
  await expect(graph.invoke({ texts: ["1"] }, { ...config, durability: "sync" })).rejects.toThrow(HistoryChangedError);
});

test("fails a run after a deletion although another run names its checkpoint as a parent", async () => {
  const { threadId, config, saver, otherSaver } = createThread();
  const [otherGraph, runOutsideNode] = [createGraph(otherSaver), AsyncLocalStorage.snapshot()];
  const recreateThread = async () => {
    const deletedConfig = (await otherGraph.getState(config)).config;
    await otherSaver.deleteThread(threadId);
    await createGraph(new QcommitSaver(cluster.client)).invoke({ texts: ["new"] }, deletedConfig);
  };
  const graph = createGraph(saver, undefined, () => runOutsideNode(recreateThread));
  await expect(graph.invoke({ texts: ["secret"] }, { ...config, durability: "sync" })).rejects.toThrow(
    HistoryChangedError,
  );
  expect((await otherGraph.getState(config)).values).toEqual({ texts: ["new", "re new"] });
});

test("stores nothing after a deletion in a subgraph that has its own writer", async () => {
  const { threadId, config, saver, otherSaver, readLog } = createThread();
  const agent = new StateGraph(listState)
    .addNode("model", () => ({}))
    .addEdge(START, "model")
    .compile({ checkpointer: true });
  const graph = new StateGraph(listState)
    .addNode("agent", async (state, nodeConfig) => {
      await otherSaver.deleteThread(threadId);
      return agent.invoke(state, { ...nodeConfig, writer: () => undefined } as RunnableConfig);
    })
    .addEdge(START, "agent")
    .compile({ checkpointer: saver });
  await createGraph(saver).invoke({ texts: ["secret"] }, config);
  await expect(graph.invoke({ texts: ["2"] }, { ...config, durability: "exit" })).rejects.toThrow(HistoryChangedError);
  expect(await readLog()).toEqual([]);
});

test("accepts runs whose first checkpoint is never stored on the ID of a deleted thread", async () => {
  const { threadId, config, saver } = createThread();
  const graph = createGraph(saver);
  const outerGraph = new StateGraph(listState).addNode("agent", graph).addEdge(START, "agent").compile();
  await graph.invoke({ texts: ["deleted"] }, config);
  await saver.deleteThread(threadId);
  expect(await graph.invoke(new Command({ update: { texts: ["1"] }, goto: "model" }), config)).toEqual({
    texts: ["1", "re 1"],
  });
  expect((await outerGraph.invoke({ texts: ["2"] }, config)).texts).toContain("re 2");
});

test.each([-1, 0, undefined])(
  "orders overlapping runs by the creation of their checkpoints: late step %s",
  async (lateStep) => {
    const { threadId, config, saver, otherSaver, waitForRecord } = createThread();
    const [otherGraph, runOutsideNode] = [createGraph(otherSaver), AsyncLocalStorage.snapshot()];
    const runNextTurn = () => runOutsideNode(() => otherGraph.invoke({ texts: ["2"] }, config));
    const put = saver.put.bind(saver);
    saver.put = async (...args) => {
      if (args[2].step === lateStep) await waitForRecord("stopped").then(runNextTurn);
      return put(...args);
    };
    const beforeReply = lateStep === undefined ? runNextTurn : () => interrupt<string, string>("stopped");
    await createGraph(saver, undefined, beforeReply).invoke({ texts: ["1"] }, config);
    const expectedValues = { texts: expect.arrayContaining([lateStep === undefined ? "re 1" : "re 2"]) as unknown };
    expect((await otherGraph.getStateHistory(config).next()).value).toMatchObject({ values: expectedValues });
    await saver.prune([threadId]);
    expect((await otherGraph.getState(config)).values).toEqual(expectedValues);
  },
);

test.each([
  [3_600_000, 0, "re 1"],
  [-7_200_000, 3_600_000, "re 2"],
])(
  "orders runs whose clocks differ by %i ms, with a put delay of %i ms",
  async (clockOffset, putDelay, expectedText) => {
    const { threadId, config, saver } = createThread();
    const shiftId = (id: string, offset: number) => {
      const time = BigInt(`0x${id.slice(0, 8)}${id.slice(9, 13)}${id.slice(15, 18)}`) + BigInt(offset) * 10_000n;
      return time.toString(16).replace(/(.{8})(.{4})/, "$1-$2-6") + id.slice(18);
    };
    // The records of otherClient are those of another process, whose clock differs by clockOffset.
    const otherClient = await cluster.connect();
    const commit = otherClient.commit.bind(otherClient);
    otherClient.commit = (sessionId, messages, options) => {
      const records = messages.map((message) => {
        const record = JSON.parse(String(message)) as { kind: string; checkpointId: string };
        if (record.kind !== "checkpoint") return message;
        return JSON.stringify({ ...record, clockId: "other", checkpointId: shiftId(record.checkpointId, clockOffset) });
      });
      return commit(sessionId, records, options);
    };
    const put = saver.put.bind(saver);
    saver.put = (putConfig, checkpoint, ...args) =>
      put(putConfig, { ...checkpoint, id: shiftId(checkpoint.id, -putDelay) }, ...args);
    const [options, runOutsideNode] = [{ ...config, durability: "exit" as const }, AsyncLocalStorage.snapshot()];
    const runOtherTurn = () =>
      runOutsideNode(() => createGraph(new QcommitSaver(otherClient)).invoke({ texts: ["2"] }, options));
    await createGraph(saver, undefined, runOtherTurn).invoke({ texts: ["1"] }, options);
    const readState = () => createGraph(new QcommitSaver(cluster.client)).getState(config);
    const expectedState = { values: { texts: [expect.anything(), expectedText] } };
    expect(await readState()).toMatchObject(expectedState);
    await saver.prune([threadId]);
    expect(await readState()).toMatchObject(expectedState);
  },
);

test.each([false, true])("keeps a stopped run's later checkpoint, with another process %s", async (isOtherProcess) => {
  const { config, saver } = createThread();
  const otherClient = await cluster.connect();
  const commit = otherClient.commit.bind(otherClient);
  // The earlier run's checkpoint is an hour old, so that no transit time decides the order.
  const foreignFields = isOtherProcess ? { clockId: "other", age: 3_600_000 } : {};
  otherClient.commit = (sessionId, messages, options) => {
    const records = messages.map((message) => JSON.stringify({ ...JSON.parse(String(message)), ...foreignFields }));
    return commit(sessionId, records, options);
  };
  const earlierCheckpoint = { ...emptyCheckpoint(), id: uuid6(-1) };
  const [controller, runOutsideNode] = [new AbortController(), AsyncLocalStorage.snapshot()];
  const stopRun = async () => {
    const metadata = { source: "loop", step: 0, parents: {} } as const;
    await runOutsideNode(() => new QcommitSaver(otherClient).put(config, earlierCheckpoint, metadata, {}));
    controller.abort();
  };
  const graph = createGraph(saver, undefined, stopRun);
  const options = { ...config, durability: "exit" as const, signal: controller.signal };
  await expect(graph.invoke({ texts: ["stopped"] }, options)).rejects.toThrow();
  const readValues = async (): Promise<unknown> => (await graph.getState(config)).values;
  await expect.poll(readValues, { timeout: 30_000 }).toEqual({ texts: ["stopped"] });
});

test("keeps the generated default of a field that no node has written", async () => {
  const { threadId, config, saver, otherSaver } = createThread();
  const orderId = Annotation<string>({ reducer: (_, update) => update, default: randomUUID });
  const builder = new StateGraph(Annotation.Root({ orderId, paidId: Annotation<string> }))
    .addNode("pay", ({ orderId }) => (interrupt(orderId), { paidId: orderId }))
    .addEdge(START, "pay");
  const graph = builder.compile({ checkpointer: saver });
  await graph.invoke({}, config);
  const approvedId: unknown = (await graph.getState(config)).tasks[0]?.interrupts[0]?.value;
  await saver.prune([threadId]);
  const result = await builder.compile({ checkpointer: otherSaver }).invoke(new Command({ resume: true }), config);
  expect(result).toEqual({ orderId: approvedId, paidId: approvedId });
});
