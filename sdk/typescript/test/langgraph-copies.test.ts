// Copies of a thread by `list`, `put` and `putWrites`.
import { randomUUID } from "node:crypto";
import type { RunnableConfig } from "@langchain/core/runnables";
import { Annotation, DeltaChannel, START, StateGraph } from "@langchain/langgraph";
import { emptyCheckpoint } from "@langchain/langgraph-checkpoint";
import { expect, test } from "vitest";
import { QcommitSaver } from "../src/langgraph.js";
import { useCluster } from "./cluster.js";
import { collectItems, copyTuples } from "./thread-copies.js";

const cluster = useCluster();
const config = { configurable: { thread_id: "thread" } };

function createThread(snapshotFrequency: number) {
  const prefix = `${randomUUID()}/`;
  const saver = new QcommitSaver(cluster.client, { prefix });
  const createChannel = () =>
    new DeltaChannel<string[], string[]>((state, writes) => [...state, ...writes.flat()], { snapshotFrequency });
  const graph = new StateGraph(Annotation.Root({ texts: createChannel, files: createChannel }))
    .addNode("reply", () => ({ texts: ["reply"], files: ["file"] }))
    .addEdge(START, "reply")
    .compile({ checkpointer: saver });
  return {
    saver,
    runTurn: (text: string, runConfig: RunnableConfig = config) => graph.invoke({ texts: [text] }, runConfig),
    /** Returns the distinct values of a field in the stored checkpoint records. */
    readFields: async (name: string) => {
      const { messages } = await cluster.client.readAll(`${prefix}thread/log`);
      const records = messages.map((message) => JSON.parse(String(message)) as Record<string, unknown>);
      return [...new Set(records.filter(({ kind }) => kind === "checkpoint").map((record) => record[name]))];
    },
    listTuples: () => collectItems(saver.list(config)),
    readHistory: () => collectItems(graph.getStateHistory(config)),
  };
}

test.each(["newest", "oldest"])("copies a forked thread %s first", async (order) => {
  const [source, target] = [createThread(100), createThread(100)];
  await source.runTurn("first");
  const [fork] = await source.listTuples();
  for (const text of ["retracted", "also retracted", "edited"]) await source.runTurn(text, fork?.config);
  const tuples = await source.listTuples();
  await copyTuples(target.saver, order === "newest" ? tuples : tuples.reverse());
  expect(await target.readHistory()).toEqual(await source.readHistory());
  for (const { saver } of [source, target]) await saver.prune(["thread"]);
  expect(await target.readHistory()).toEqual(await source.readHistory());
});

test.each(["newest", "oldest"])("copies a pruned thread with two delta channels %s first", async (order) => {
  const [source, target] = [createThread(6), createThread(6)];
  for (let turn = 0; turn < 10; turn++) await source.runTurn(String(turn));
  await source.saver.prune(["thread"]);
  const [tuples, history] = [await source.listTuples(), await source.readHistory()];
  await copyTuples(target.saver, order === "newest" ? tuples : tuples.reverse());
  expect(await target.readHistory()).toEqual(history);
  expect(history.length).toBeLessThan(tuples.length);
});

test.each([0, 3])("completes a partial copy that was listed, from index %i", async (resumeIndex) => {
  const [source, target] = [createThread(100), createThread(100)];
  for (const text of ["1", "2", "3"]) await source.runTurn(text);
  const tuples = await source.listTuples();
  await copyTuples(target.saver, tuples.slice(0, 3));
  const rootConfig = { configurable: { ...config.configurable, checkpoint_ns: "" } };
  expect(await collectItems(target.saver.list(rootConfig))).toHaveLength(1);
  await copyTuples(target.saver, tuples.slice(resumeIndex));
  expect(await target.readHistory()).toEqual(await source.readHistory());
});

/** Each of the space-separated `entries` is an ID of one character, followed by that of its parent, if any. */
async function storeCheckpoints(saver: QcommitSaver, entries: string, enclosingId?: string) {
  const [namespace, parents] = enclosingId ? ["agent", { "": enclosingId }] : ["", {}];
  for (const [id = "", parentId] of entries.split(" ")) {
    const configurable = { ...config.configurable, checkpoint_ns: namespace, checkpoint_id: parentId };
    await saver.put({ configurable }, { ...emptyCheckpoint(), id }, { source: "loop", step: 1, parents } as never, {});
  }
}

test("repeats an oldest-first copy of a pruned thread with descending IDs", async () => {
  const [source, target] = [createThread(100), createThread(100)];
  for (const entries of ["8 98", "19 21"]) {
    await storeCheckpoints(source.saver, entries);
    await source.saver.prune(["thread"]);
    await copyTuples(target.saver, structuredClone(await source.listTuples()).reverse());
  }
  expect((await target.saver.get(config))?.id).toBe("2");
});

test.each([
  ["1 2 32", true],
  ["5 85 98 15", true],
  ["2 3 1", false],
])("copies the branches %s newest first, serialized: %s", async (firstEntries, isSerialized) => {
  const [source, target] = [createThread(100), createThread(100)];
  for (const entries of [firstEntries, "a1 ba"]) {
    await storeCheckpoints(source.saver, entries);
    const tuples = await source.listTuples();
    await copyTuples(target.saver, isSerialized ? structuredClone(tuples) : tuples);
    expect(await target.listTuples()).toEqual(tuples);
    expect(await target.saver.getTuple(config)).toEqual(tuples[0]);
  }
});

test.each(["8 9 1", "8 98 19"])(
  "orders the checkpoints %s by their IDs, but a child after its parent",
  async (entries) => {
    const [source, target] = [createThread(100), createThread(100)];
    await storeCheckpoints(source.saver, entries);
    await copyTuples(target.saver, structuredClone(await source.listTuples()));
    for (const { saver } of [source, target])
      expect((await saver.get(config))?.id).toBe(entries === "8 9 1" ? "9" : "1");
  },
);

/** Returns the ID of the checkpoint from which a run starts the subgraph in a replay. */
async function findReplayedId(saver: QcommitSaver, beforeId: string) {
  const runConfig = { writer: () => undefined, configurable: { ...config.configurable, checkpoint_ns: "" } };
  await saver.getTuple(runConfig);
  runConfig.configurable.checkpoint_ns = "agent";
  const options = { before: { configurable: { checkpoint_id: beforeId } }, limit: 1 };
  return (await collectItems(saver.list(runConfig, options)))[0]?.checkpoint.id;
}

test("orders a subgraph in a newest-first copy, also of a serialized listing", async () => {
  const [source, target, serializedTarget] = [createThread(100), createThread(100), createThread(100)];
  await storeCheckpoints(source.saver, "2", "1");
  await storeCheckpoints(source.saver, "3");
  await copyTuples(target.saver, await source.listTuples());
  expect(await findReplayedId(target.saver, "3")).toBe("2");
  await copyTuples(serializedTarget.saver, structuredClone(await source.listTuples()));
  expect(await findReplayedId(serializedTarget.saver, "3")).toBe("2");
});

test("orders a run's unstored checkpoint after the stored ones", async () => {
  const { saver } = createThread(100);
  await storeCheckpoints(saver, "8", "7");
  await storeCheckpoints(saver, "9");
  expect(await findReplayedId(saver, "1")).toBe("8");
});

test("omits the subgraph's checkpoint of a later replay of an earlier checkpoint", async () => {
  const [source, target] = [createThread(100), createThread(100)];
  await storeCheckpoints(source.saver, "1");
  await storeCheckpoints(source.saver, "2", "1");
  await storeCheckpoints(source.saver, "31");
  const runConfig = { writer: () => undefined, configurable: { ...config.configurable, checkpoint_ns: "agent" } };
  const metadata = { source: "loop", step: 1, parents: { "": "1" } } as const;
  await source.saver.put(runConfig, { ...emptyCheckpoint(), id: "4" }, metadata, {});
  await copyTuples(target.saver, await source.listTuples());
  for (const { saver } of [source, target]) expect(await findReplayedId(saver, "3")).toBe("2");
});

test.each(["newest", "oldest"])("only an unordered log has formatVersion 3, with a copy %s first", async (order) => {
  const [source, target] = [createThread(100), createThread(100)];
  await source.runTurn("first");
  const [fork] = await source.listTuples();
  for (const text of ["abandoned", "edited"]) await source.runTurn(text, fork?.config);
  const tuples = await source.listTuples();
  await copyTuples(target.saver, order === "newest" ? tuples : tuples.reverse());
  expect(await source.readFields("formatVersion")).toEqual([2]);
  expect(await target.readFields("formatVersion")).toEqual(order === "newest" ? [2, 3] : [2]);
  expect(await source.readFields("generation")).toEqual([1, 2, 3]);
  for (const { saver } of [source, target]) await saver.prune(["thread"]);
  expect(await target.readFields("formatVersion")).toEqual([2]);
  expect((await source.readFields("generation")).at(-1)).toBe(3);
});

test("a late parent with a greater ID has formatVersion 3", async () => {
  const { saver, readFields } = createThread(100);
  await storeCheckpoints(saver, "12 2");
  expect(await readFields("formatVersion")).toEqual([2, 3]);
});

test.each(["draft", "interrupted copy"])("copies newest first to the ID of a deleted %s", async (deletedContent) => {
  const [source, target] = [createThread(100), createThread(100)];
  for (const text of ["first", "second"]) await source.runTurn(text);
  const tuples = await source.listTuples();
  await (deletedContent === "draft" ? target.runTurn("draft") : copyTuples(target.saver, tuples.slice(0, 3)));
  await target.saver.deleteThread("thread");
  await copyTuples(target.saver, tuples);
  expect(await target.readHistory()).toEqual(await source.readHistory());
});
