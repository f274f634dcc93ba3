import { randomBytes, randomUUID } from "node:crypto";
import { Annotation, DeltaChannel, START, StateGraph } from "@langchain/langgraph";
import { emptyCheckpoint } from "@langchain/langgraph-checkpoint";
import { expect, test, vi } from "vitest";
import { QcommitSaver } from "../src/langgraph.js";
import { useCluster } from "./cluster.js";

const cluster = useCluster();
const metadata = { source: "loop", step: 0, parents: {} } as const;
const getTotalSize = (messages: readonly { length: number }[]) => messages.reduce((sum, { length }) => sum + length, 0);

async function countCheckpoints(saver: QcommitSaver, threadId: string): Promise<number> {
  const tuples = [];
  for await (const tuple of saver.list({ configurable: { thread_id: threadId, checkpoint_ns: "" } }))
    tuples.push(tuple);
  return tuples.length;
}

function putValue(saver: QcommitSaver, threadId: string, version: number, value: unknown) {
  const channels = { channel_values: { value }, channel_versions: { value: version } };
  const checkpoint = { ...emptyCheckpoint(), id: String(version), ...channels };
  return saver.put({ configurable: { thread_id: threadId } }, checkpoint, metadata, channels.channel_versions);
}

const createListChannel = (maxLength: number) =>
  Annotation<string[]>({ reducer: (current, update) => current.concat(update).slice(-maxLength), default: () => [] });
const createDeltaChannel = (snapshotFrequency: number) =>
  new DeltaChannel<string[], string[]>((current, updates) => current.concat(...updates), { snapshotFrequency });

test.each([
  { name: "a list", channel: createListChannel(80), textCount: 80, checkpointCount: 1 },
  { name: "a sliding window", channel: createListChannel(40), textCount: 40, checkpointCount: 1 },
  { name: "a delta channel", channel: createDeltaChannel(1000), textCount: 80, checkpointCount: 120 },
  { name: "a delta channel with snapshots", channel: createDeltaChannel(26), textCount: 80, checkpointCount: 3 },
])("stores, reads and prunes $name in proportion to the conversation", async (testCase) => {
  const texts = Array.from({ length: 80 }, () => `é${randomBytes(1100).toString("hex")}😀`);
  const remainingTexts = [...texts];
  const builder = new StateGraph(Annotation.Root({ texts: testCase.channel }))
    .addNode("reply", () => ({ texts: remainingTexts.splice(0, 1) }))
    .addEdge(START, "reply");
  const client = await cluster.connect();
  const [commit, readAll] = [vi.spyOn(client, "commit"), vi.spyOn(client, "readAll")];
  const [saver, otherSaver] = [new QcommitSaver(client), new QcommitSaver(client)];
  const threadId = randomUUID();
  const config = { configurable: { thread_id: threadId } };
  for (let turn = 0; remainingTexts.length > 0; turn++) {
    const graph = builder.compile({ checkpointer: turn % 2 ? saver : otherSaver });
    await graph.invoke({ texts: remainingTexts.splice(0, 1) }, config);
  }
  const writtenSize = getTotalSize(commit.mock.calls.flatMap(([, messages]) => messages));
  const pages = readAll.mock.settledResults.flatMap((result) => (result.type === "fulfilled" ? result.value : []));
  expect(writtenSize).toBeLessThan(6 * getTotalSize(texts));
  expect(getTotalSize(pages.flatMap(({ messages }) => messages))).toBeLessThan(1.1 * writtenSize);

  await otherSaver.prune([threadId]);
  expect(await countCheckpoints(saver, threadId)).toBe(testCase.checkpointCount);
  const expectedTexts = texts.slice(-testCase.textCount);
  expect((await builder.compile({ checkpointer: saver }).getState(config)).values).toEqual({ texts: expectedTexts });
  if (testCase.checkpointCount > 3) return;
  const { messages } = await client.readAll(`langgraph/${threadId}/log`);
  expect(getTotalSize(messages)).toBeLessThan(1.5 * getTotalSize(expectedTexts));
});

test("keeps the writes that precede their checkpoint during a prune", async () => {
  const saver = new QcommitSaver(cluster.client);
  for (const version of [1, 2]) await putValue(saver, "early", version, version);
  await saver.putWrites({ configurable: { thread_id: "early", checkpoint_id: "3" } }, [["value", 4]], "task");
  await saver.prune(["early"]);
  expect((await saver.getTuple(await putValue(saver, "early", 3, 3)))?.pendingWrites).toEqual([["task", "value", 4]]);
  await saver.prune(["early", "missing"], { strategy: "delete" });
  expect(await countCheckpoints(saver, "early")).toBe(0);
});

test("refuses a checkpoint whose delta channels need a pruned parent", async () => {
  const saver = new QcommitSaver(cluster.client);
  const parent = await putValue(saver, "fork", 1, 1);
  await putValue(saver, "fork", 2, 2);
  await new QcommitSaver(cluster.client).prune(["fork"]);
  const put = saver.put(parent, emptyCheckpoint(), { ...metadata, counters_since_delta_snapshot: { a: [1, 1] } }, {});
  await expect(put).rejects.toThrow("checkpoint 1 was pruned");
  expect(await countCheckpoints(saver, "fork")).toBe(1);
});

test("prunes a thread that exceeds a commit atomically, with a crash before each commit", async () => {
  const client = await cluster.connect();
  const [saver, otherSaver] = [new QcommitSaver(cluster.client), new QcommitSaver(client)];
  const value = randomBytes(9 << 20).toString("hex");
  await putValue(saver, "large", 1, "first");
  const config = await putValue(saver, "large", 2, value);
  const commit = client.commit.bind(client);
  let remainingCount = 0;
  client.commit = (...args) => (remainingCount-- === 0 ? Promise.reject(new Error("crash")) : commit(...args));
  for (remainingCount of [0, 1, 2]) {
    await expect(otherSaver.prune(["large"])).rejects.toThrow("crash");
    expect(await countCheckpoints(saver, "large")).toBe(2);
  }
  await otherSaver.prune(["large"]);
  expect(await countCheckpoints(saver, "large")).toBe(1);
  expect((await saver.get(config))?.channel_values.value === value).toBe(true);
});

test("stores the writes of a task whose record exceeds a commit", async () => {
  const saver = new QcommitSaver(cluster.client);
  const config = await putValue(saver, "many-writes", 1, 1);
  const writes = Array.from({ length: 18_000 }, (_, index): [string, string] => ["a", `${index}${"😀".repeat(240)}`]);
  await saver.putWrites(config, writes, "task");
  const tuple = await new QcommitSaver(cluster.client).getTuple(config);
  expect(tuple?.pendingWrites).toEqual(writes.map((write) => ["task", ...write]));
});

test("refuses a record of an unknown format", async () => {
  await cluster.client.commit("langgraph/newer/log", ['{"formatVersion":4,"kind":"checkpoint"}']);
  await expect(putValue(new QcommitSaver(cluster.client), "newer", 1, 1)).rejects.toThrow(
    /message 0 .* formatVersion 4/,
  );
});
