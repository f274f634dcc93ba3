// For one caller, QcommitSaver must behave like MemorySaver does with a correct clock.
import { randomUUID } from "node:crypto";
import type { RunnableConfig } from "@langchain/core/runnables";
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import type { BaseCheckpointSaver } from "@langchain/langgraph-checkpoint";
import { expect, onTestFinished, test, vi } from "vitest";
import { QcommitSaver } from "../src/langgraph.js";
import { useCluster } from "./cluster.js";
import { listSeeds, Random } from "./random.js";
import { collectItems, copyTuples } from "./thread-copies.js";

const cluster = useCluster();
const config = { configurable: { thread_id: "thread" } };
const createSaver = () => new QcommitSaver(cluster.client, { prefix: `${randomUUID()}/` });
const createTexts = () =>
  Annotation<string[]>({ reducer: (current, update) => current.concat(update), default: () => [] });

function createGraph(checkpointer: BaseCheckpointSaver) {
  const subgraph = new StateGraph(Annotation.Root({ calls: createTexts() }))
    .addNode("count", () => ({ calls: ["call"] }))
    .addEdge(START, "count")
    .compile({ checkpointer: true });
  return new StateGraph(Annotation.Root({ texts: createTexts() }))
    .addNode("review", ({ texts }) => ({
      texts: texts.at(-1) === "pause" ? [interrupt<string, string>("approve?")] : [],
    }))
    .addNode("reply", async (_, nodeConfig) => ({
      texts: [`reply ${(await subgraph.invoke({ calls: [] }, nodeConfig)).calls.length}`],
    }))
    .addEdge(START, "review")
    .addEdge("review", "reply")
    .compile({ checkpointer });
}

async function readHistory(saver: BaseCheckpointSaver) {
  const states = await collectItems(createGraph(saver).getStateHistory(config));
  return states.map(({ values, next, metadata }) => [values as unknown, next, metadata?.source, metadata?.step]);
}

/** Returns the history after each seeded operation. With `isSkewed`, the clock jumps by minutes before each. */
async function recordOperations(seed: number, saver: BaseCheckpointSaver, isSkewed = false): Promise<unknown[]> {
  const [random, graph, events] = [new Random(seed), createGraph(saver), [] as unknown[]];
  const clock = vi.spyOn(Date, "now");
  onTestFinished(() => clock.mockRestore());
  await graph.invoke({ texts: ["first"] }, config);
  for (let index = 0; index < 6; index++) {
    const offsetMs = (random.drawInteger(9) - 4) * (isSkewed ? 30_000 : 0);
    clock.mockImplementation(() => new Date().getTime() + offsetMs);
    const durability = random.drawElement(["sync", "async", "exit"]);
    const states = await collectItems(graph.getStateHistory(config));
    const startConfig = random.drawElement<RunnableConfig>([config, random.drawElement(states).config]);
    const options = { ...startConfig, durability };
    await random.drawElement<() => Promise<unknown>>([
      () => graph.invoke({ texts: [`question ${index}`] }, options),
      () => graph.invoke({ texts: ["pause"] }, options),
      () => graph.invoke(new Command({ resume: `answer ${index}` }), { ...config, durability }),
      () => graph.invoke(null, options),
      () => graph.updateState(startConfig, { texts: [`edit ${index}`] }, "review"),
    ])();
    events.push(await readHistory(saver));
  }
  clock.mockRestore();
  return events;
}

// Seed 51 updates an input checkpoint on a slow clock.
test.each([...listSeeds(7), 51])("runs, forks and copies a thread like MemorySaver, with seed %i", async (seed) => {
  const [saver, reference, isSkewed] = [createSaver(), new MemorySaver(), seed % 2 === 1];
  expect(await recordOperations(seed, saver, isSkewed)).toEqual(await recordOperations(seed, reference));
  const expected = await readHistory(reference);
  for (const isOldestFirst of [false, true]) {
    const pairs: [BaseCheckpointSaver, BaseCheckpointSaver][] = [
      [saver, createSaver()],
      [reference, createSaver()],
    ];
    // MemorySaver cannot order the checkpoints of skewed clocks.
    if (!isSkewed) pairs.push([saver, new MemorySaver()]);
    for (const [source, target] of pairs) {
      const tuples = structuredClone(await collectItems(source.list(config)));
      await copyTuples(target, isOldestFirst ? tuples.reverse() : tuples);
      expect(await readHistory(target)).toEqual(expected);
    }
  }
});
