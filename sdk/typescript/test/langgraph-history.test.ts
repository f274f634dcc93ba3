// Deletions, prunes and clock skew during the runs of a graph.
import { AsyncLocalStorage } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import { type BaseCheckpointSaver, type CheckpointTuple, interrupt, MemorySaver } from "@langchain/langgraph";
import { type CheckpointListOptions, emptyCheckpoint } from "@langchain/langgraph-checkpoint";
import { expect, onTestFinished, test, vi } from "vitest";
import { HistoryChangedError } from "../src/index.js";
import { getRun } from "../src/langgraph-run.js";
import { QcommitSaver } from "../src/langgraph.js";
import { createChat, createThreadConfig, getExpectedTexts } from "./chat-graph.js";
import { useCluster } from "./cluster.js";

const cluster = useCluster();
const durabilities = ["sync", "async", "exit"] as const;
const variants = durabilities.flatMap((durability) => [false, true].map((isDelta) => ({ durability, isDelta })));
const createSaver = (cacheSize?: number) => new QcommitSaver(cluster.client, { cacheSize });
const readLog = async (threadId: string) => (await cluster.client.readAll(`langgraph/${threadId}/log`)).messages.join();

async function listTuples(
  saver: BaseCheckpointSaver,
  threadId: string,
  namespace = "",
  options?: CheckpointListOptions,
) {
  const tuples: CheckpointTuple[] = [];
  const config = { configurable: { thread_id: threadId, checkpoint_ns: namespace } };
  for await (const tuple of saver.list(config, options)) tuples.push(tuple);
  return tuples;
}

for (const event of ["nothing", "an eviction", "a new conversation"]) {
  test.concurrent.each(variants)(`fails a run after a deletion and ${event}: %o`, async ({ durability, isDelta }) => {
    const [threadId, saver] = [randomUUID(), createSaver(event === "an eviction" ? 1 : undefined)];
    const chat = createChat(saver, { isDelta });
    await chat.runTurn(threadId, "secret", durability);
    let expectedLog = "";
    // In the context of a node, the graph would run as a subgraph.
    const runOutsideNode = AsyncLocalStorage.snapshot();
    const beforeReply = async () => {
      await createSaver().deleteThread(threadId);
      if (event === "an eviction") await chat.readTexts("other");
      if (event !== "a new conversation") return;
      await runOutsideNode(() => chat.runTurn(threadId, "new", durability));
      expectedLog = await readLog(threadId);
    };
    const run = createChat(saver, { isDelta, beforeReply }).runTurn(threadId, "interrupted", durability);
    await expect(run).rejects.toThrow(HistoryChangedError);
    expect(await readLog(threadId)).toBe(expectedLog);
    await chat.runTurn(threadId, "next", durability);
    const expectedTexts = expectedLog ? getExpectedTexts("new", "next") : getExpectedTexts("next");
    expect(await createChat(createSaver(), { isDelta }).readTexts(threadId)).toEqual(expectedTexts);
  });
}

test.each(durabilities)("fails an interrupt after a deletion with durability %s", async (durability) => {
  const [threadId, saver] = [randomUUID(), createSaver()];
  await createChat(saver).runTurn(threadId, "secret");
  const beforeReply = () => saver.deleteThread(threadId).then(() => interrupt<string, string>("secret"));
  await expect(createChat(saver, { beforeReply }).runTurn(threadId, "2", durability)).rejects.toThrow(
    HistoryChangedError,
  );
  expect(await readLog(threadId)).toBe("");
});

test.each(variants)("runs a recreated thread during continuous prunes: %o", async ({ durability, isDelta }) => {
  const [threadId, saver, otherSaver] = [randomUUID(), createSaver(), createSaver()];
  const chat = createChat(saver, { isDelta });
  await chat.runTurn(threadId, "deleted");
  await saver.deleteThread(threadId);
  const completion = new AbortController();
  const pruneThread = async () => {
    while (!completion.signal.aborted) await otherSaver.prune([threadId]);
  };
  const runTurns = async () => {
    for (const name of ["1", "2", "3"]) await chat.runTurn(threadId, name, durability);
  };
  await Promise.all([pruneThread(), runTurns().finally(() => completion.abort())]);
  expect(await chat.readTexts(threadId)).toEqual(getExpectedTexts("1", "2", "3"));
});

test("orders checkpoints under falling clocks as MemorySaver does under a correct one", async () => {
  const [threadId, saver, reference] = [randomUUID(), createSaver(), new MemorySaver()];
  const names = ["1", "2", "3"];
  for (const name of names) await createChat(reference).runTurn(threadId, name);
  const getTime = Date.now;
  const clock = vi.spyOn(Date, "now");
  onTestFinished(() => clock.mockRestore());
  for (const [index, name] of names.entries()) {
    clock.mockImplementation(() => getTime() - 5000 * index);
    await createChat(createSaver()).runTurn(threadId, name);
  }
  const listSteps = async (checkpointer: BaseCheckpointSaver) => {
    const tuples = await listTuples(checkpointer, threadId);
    const before = tuples[5]?.config;
    const listings = [
      tuples,
      await listTuples(checkpointer, threadId, "", { before }),
      await listTuples(checkpointer, threadId, "agent", { before }),
    ];
    return listings.map((listing) => listing.map(({ metadata }) => metadata?.step));
  };
  expect(await listSteps(saver)).toEqual(await listSteps(reference));
  await saver.prune([threadId]);
  expect(await createChat(createSaver()).readTexts(threadId)).toEqual(getExpectedTexts(...names));
});

test("orders a subgraph's checkpoint after the root checkpoint that it has overtaken", async () => {
  const [threadId, saver, root] = [randomUUID(), createSaver(), emptyCheckpoint()];
  const metadata = { source: "loop", step: 0, parents: {} } as const;
  const subgraphConfig = { configurable: { thread_id: threadId, checkpoint_ns: "agent" } };
  await saver.put(subgraphConfig, emptyCheckpoint(), { ...metadata, parents: { "": root.id } }, {});
  const before = await saver.put(createThreadConfig(threadId), root, metadata, {});
  expect(await listTuples(saver, threadId, "agent", { before })).toEqual([]);
});

test("orders a subgraph's checkpoint after the initial stub of its run", async () => {
  const [threadId, saver, stub, unstored] = [randomUUID(), createSaver(), emptyCheckpoint(), emptyCheckpoint()];
  const metadata = { source: "loop", step: 1, parents: {} } as const;
  const subgraphConfig = { configurable: { thread_id: threadId, checkpoint_ns: "agent" } };
  await saver.put(subgraphConfig, emptyCheckpoint(), { ...metadata, parents: { "": unstored.id } }, {});
  const stubConfig = await saver.put(createThreadConfig(threadId), stub, { ...metadata, step: -2 }, {});
  const finalConfig = await saver.put(stubConfig, emptyCheckpoint(), metadata, {});
  expect(await listTuples(saver, threadId, "agent", { before: stubConfig })).toEqual([]);
  expect(await listTuples(saver, threadId, "agent", { before: finalConfig })).toHaveLength(1);
});

test.each([false, true])(
  "keeps the order of a thread that is copied newest first, with isDelta %s",
  async (isDelta) => {
    const [threadId, saver, source] = [randomUUID(), createSaver(), new MemorySaver()];
    const chat = createChat(source, { isDelta });
    await chat.runTurn(threadId, "1");
    await chat.graph.updateState(createThreadConfig(threadId), { texts: getExpectedTexts("2") });
    await chat.runTurn(threadId, "3");
    const tuples = await listTuples(source, threadId);
    for (const { parentConfig = createThreadConfig(threadId), checkpoint, metadata, pendingWrites = [] } of tuples) {
      const config = await saver.put(parentConfig, checkpoint, metadata as never, checkpoint.channel_versions);
      for (const [taskId, channel, value] of pendingWrites) {
        if (channel === "texts") await saver.putWrites(config, [[channel, value]], taskId);
      }
    }
    expect((await listTuples(saver, threadId)).map(({ config }) => config)).toEqual(tuples.map(({ config }) => config));
    expect(await createChat(saver, { isDelta }).readTexts(threadId)).toEqual(getExpectedTexts("1", "2", "3"));
  },
);

/** Runs two turns, and returns the config of the subgraph's checkpoint before its last node. */
async function createSubgraphConfig(saver: QcommitSaver, threadId: string) {
  for (const name of ["1", "2"]) await createChat(saver).runTurn(threadId, name);
  const [, tuple] = await listTuples(saver, threadId, "agent");
  const configurable = tuple?.config.configurable as { checkpoint_id: string };
  const checkpointMap = { ...tuple?.metadata?.parents, agent: configurable.checkpoint_id };
  return { configurable: { ...configurable, checkpoint_map: checkpointMap } };
}

test("fails a run that names a pruned checkpoint of a subgraph", async () => {
  const [threadId, saver] = [randomUUID(), createSaver()];
  const config = await createSubgraphConfig(saver, threadId);
  const getTuple = saver.getTuple.bind(saver);
  vi.spyOn(saver, "getTuple").mockImplementation(async (readConfig) => {
    if (readConfig.configurable?.checkpoint_ns) await saver.prune([threadId]);
    return getTuple(readConfig);
  });
  await expect(createChat(saver).graph.invoke(null, config)).rejects.toThrow(HistoryChangedError);
});

test("relates all checkpoints of a run that names a subgraph's checkpoint to its first read", async () => {
  const saver = createSaver();
  const config = await createSubgraphConfig(saver, randomUUID());
  const [getTuple, put] = [vi.spyOn(saver, "getTuple"), vi.spyOn(saver, "put")];
  await createChat(saver).graph.invoke(null, config);
  const run = getRun(getTuple.mock.calls[0]?.[0] ?? {});
  expect(run).toBeDefined();
  expect(put).toHaveBeenCalled();
  for (const [putConfig] of put.mock.calls) expect(getRun(putConfig)).toBe(run);
});

test("runs a graph on another thread from a node as MemorySaver does", async () => {
  const runTurns = async (saver: BaseCheckpointSaver) => {
    const configurable = { thread_id: randomUUID(), checkpoint_ns: "" };
    const beforeReply = () => createChat(saver).graph.invoke({ texts: ["nested"] }, { configurable });
    for (const name of ["1", "2"]) await createChat(saver, { beforeReply }).runTurn(randomUUID(), name);
    return createChat(saver).readTexts(configurable.thread_id);
  };
  expect(await runTurns(createSaver())).toEqual(await runTurns(new MemorySaver()));
});
