// Copies of a thread by `list`, `put` and `putWrites`.
import { randomUUID } from "node:crypto";
import type { RunnableConfig } from "@langchain/core/runnables";
import { Annotation, DeltaChannel, START, StateGraph } from "@langchain/langgraph";
import type { CheckpointTuple } from "@langchain/langgraph-checkpoint";
import { expect, test } from "vitest";
import { QcommitSaver } from "../src/langgraph.js";
import { useCluster } from "./cluster.js";

const cluster = useCluster();
const config = { configurable: { thread_id: "thread" } };

async function collectItems<Item>(iterable: AsyncIterable<Item>): Promise<Item[]> {
  const items: Item[] = [];
  for await (const item of iterable) items.push(item);
  return items;
}

function createThread(snapshotFrequency: number) {
  const saver = new QcommitSaver(cluster.client, { prefix: `${randomUUID()}/` });
  const createChannel = () =>
    new DeltaChannel<string[], string[]>((state, writes) => [...state, ...writes.flat()], { snapshotFrequency });
  const graph = new StateGraph(Annotation.Root({ texts: createChannel, files: createChannel }))
    .addNode("reply", () => ({ texts: ["reply"], files: ["file"] }))
    .addEdge(START, "reply")
    .compile({ checkpointer: saver });
  return {
    saver,
    runTurn: (text: string, runConfig: RunnableConfig = config) => graph.invoke({ texts: [text] }, runConfig),
    listTuples: () => collectItems(saver.list(config)),
    readHistory: () => collectItems(graph.getStateHistory(config)),
  };
}

async function copyTuples(saver: QcommitSaver, tuples: CheckpointTuple[]) {
  for (const { parentConfig = config, checkpoint, metadata, pendingWrites = [] } of tuples) {
    const storedConfig = await saver.put(parentConfig, checkpoint, metadata as never, checkpoint.channel_versions);
    for (const taskId of new Set(pendingWrites.map(([id]) => id))) {
      const writes = pendingWrites.filter(([id]) => id === taskId).map(([, ...write]) => write);
      await saver.putWrites(storedConfig, writes, taskId);
    }
  }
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
