import { randomUUID } from "node:crypto";
import { Annotation, Command, interrupt, MemorySaver, Send, START, StateGraph } from "@langchain/langgraph";
import { type BaseCheckpointSaver, emptyCheckpoint } from "@langchain/langgraph-checkpoint";
import { expect, test, vi } from "vitest";
import { HistoryChangedError, InvalidArgumentError, type QcommitClient, StoreUnavailableError } from "../src/index.js";
import { QcommitSaver } from "../src/langgraph.js";
import { binaryPath, runFile, useCluster } from "./cluster.js";

const cluster = useCluster();
const threadId = "user-7/a@example.com";
const config = { configurable: { thread_id: threadId } };
const metadata = { source: "loop", step: 0, parents: {} } as const;

async function listSessionIds(prefix: string): Promise<string[]> {
  const { sessions } = await cluster.client.list({ prefix });
  return sessions.map(({ sessionId }) => sessionId.slice(prefix.length));
}

function createCheckpoint(step: number) {
  const channels = { channel_values: { constant: "a", step }, channel_versions: { constant: 1, step } };
  return { ...emptyCheckpoint(), id: String(step), ...channels };
}

/** Every checkpoint but the first inherits the channel `constant` from the first. */
function putCheckpoint(saver: QcommitSaver, step: number, id = threadId) {
  const configurable = { thread_id: id, checkpoint_id: step > 1 ? "1" : undefined };
  return saver.put({ configurable }, createCheckpoint(step), metadata, step > 1 ? { step } : { constant: 1, step });
}

/** Stores a checkpoint without a parent, as a new conversation does. */
function putFirstCheckpoint(saver: QcommitSaver, step: number) {
  return saver.put(config, createCheckpoint(step), metadata, { constant: 1, step });
}

/** Stores the first checkpoint as version 0.1.0 of the SDK did. */
async function putVersion1Thread(prefix: string, baseId = prefix + encodeURIComponent(threadId)): Promise<void> {
  const checkpoint = createCheckpoint(1);
  const values = Object.entries(checkpoint.channel_values).map(([channel, json]) => {
    return { namespace: "", channel, version: 1, value: { type: "json", json } };
  });
  const record = {
    formatVersion: 1,
    kind: "checkpoint",
    namespace: "",
    checkpointId: "1",
    checkpoint: { type: "json", json: { ...checkpoint, channel_values: {} } },
    metadata: { type: "json", json: metadata },
    values: values.map((value, index) => ({ ...value, value: undefined, index })),
  };
  await cluster.client.commit(
    `${baseId}/values`,
    values.map((value) => JSON.stringify(value)),
  );
  await cluster.client.commit(`${baseId}/log`, [JSON.stringify(record)]);
}

/** Returns the step of the newest checkpoint, or 0, and checks that it has all its values. */
async function readStep(saver: QcommitSaver): Promise<number> {
  const checkpoint = await saver.get(config);
  if (checkpoint) expect(checkpoint.channel_values).toEqual(createCheckpoint(Number(checkpoint.id)).channel_values);
  return Number(checkpoint?.id ?? 0);
}

/** Returns a client that runs `action` before its request number `requestIndex`. */
function interceptRequest(requestIndex: number, action: () => Promise<unknown>) {
  const { client } = cluster;
  let requestCount = 0;
  const wrapMethod =
    <Arguments extends unknown[]>(method: (...args: Arguments) => Promise<unknown>) =>
    async (...args: Arguments) => {
      if (requestCount++ === requestIndex) await action();
      return method(...args);
    };
  const wrapper = {
    commit: wrapMethod(client.commit.bind(client)),
    delete: wrapMethod(client.delete.bind(client)),
    readAll: wrapMethod(client.readAll.bind(client)),
    stat: wrapMethod(client.stat.bind(client)),
    readPages: client.readPages.bind(client),
  };
  return { client: wrapper as unknown as QcommitClient, isIntercepted: () => requestCount > requestIndex };
}

const createOperations = (put: typeof putFirstCheckpoint) => ({
  put2: (saver: QcommitSaver) => put(saver, 2),
  put3: (saver: QcommitSaver) => put(saver, 3),
  write: (saver: QcommitSaver) =>
    saver.putWrites({ configurable: { thread_id: threadId, checkpoint_id: "1" } }, [["step", 2]], "task"),
  delete: (saver: QcommitSaver) => saver.deleteThread(threadId),
  recreate: (saver: QcommitSaver) => saver.deleteThread(threadId).then(() => putFirstCheckpoint(saver, 3)),
  prune: (saver: QcommitSaver) => put(saver, 2).then(() => saver.prune([threadId])),
  read: readStep,
  readExisting: async (saver: QcommitSaver) => expect(await readStep(saver)).toBeGreaterThan(0),
});
const initializers = {
  "a missing thread": () => Promise.resolve(),
  "a thread": (prefix: string) => putCheckpoint(new QcommitSaver(cluster.client, { prefix }), 1),
  "a format 1 thread": (prefix: string) => putVersion1Thread(prefix, prefix + threadId),
  "a percent-encoded thread": putVersion1Thread,
};

for (const [state, initialize] of Object.entries(initializers)) {
  const isMissing = state === "a missing thread";
  const ownsUnmarkedThreads = state === "a format 1 thread";
  const operations = createOperations(isMissing ? putFirstCheckpoint : putCheckpoint);
  test.concurrent.each<[keyof typeof operations, keyof typeof operations, number[]]>([
    ["put2", "delete", [isMissing ? 2 : 0]],
    ["put2", "recreate", [3]],
    ["put3", "put2", [3]],
    ["put2", "put3", [3]],
    ["put2", "read", [2]],
    ["prune", "put3", [2, 3]],
    ["prune", "delete", isMissing ? [0, 2] : [0]],
    ["put3", "prune", [3]],
    ["write", "delete", [0]],
    ["delete", "put2", isMissing ? [0, 2] : [0]],
    ["delete", "recreate", [0, 3]],
    ["delete", "write", [0]],
    ["delete", "read", [0]],
    ["read", "delete", [0]],
    ["read", "recreate", [3]],
    [isMissing ? "read" : "readExisting", "put2", [2]],
  ])(`%s on ${state} is atomic against %s before each request`, async (first, second, expectedSteps) => {
    for (let requestIndex = 0; ; requestIndex++) {
      const prefix = `${randomUUID()}/`;
      await initialize(prefix);
      const saver = new QcommitSaver(cluster.client, { prefix, ownsUnmarkedThreads });
      const runOperation = (name: typeof first, operationSaver: QcommitSaver, otherName: string) =>
        operations[name](operationSaver).catch((error: unknown) => {
          const mayFail = !isMissing && name !== "recreate" && ["delete", "recreate"].includes(otherName);
          if (!mayFail || !(error instanceof HistoryChangedError)) throw error;
        });
      const { client, isIntercepted } = interceptRequest(requestIndex, () => runOperation(second, saver, first));
      await runOperation(first, new QcommitSaver(client, { prefix, ownsUnmarkedThreads }), second);
      if (!isIntercepted()) return;
      const step = await readStep(saver);
      expect(expectedSteps, `request ${requestIndex}`).toContain(step);
      const secondConfig = { configurable: { thread_id: threadId, checkpoint_id: "2" } };
      if (first.startsWith("put") && second.startsWith("put")) expect(await saver.get(secondConfig)).toBeDefined();
      if (step === 0 && first !== "write" && second !== "write") expect(await listSessionIds(prefix)).toEqual([]);
    }
  });

  test.each(["put2", "delete"] as const)(`${state} stays usable after a crash at each request of %s`, async (name) => {
    for (let requestIndex = 0; ; requestIndex++) {
      const prefix = `${randomUUID()}/`;
      await initialize(prefix);
      const { client, isIntercepted } = interceptRequest(requestIndex, () => Promise.reject(new Error("crash")));
      await operations[name](new QcommitSaver(client, { prefix, ownsUnmarkedThreads })).catch(() =>
        expect(isIntercepted()).toBe(true),
      );
      if (!isIntercepted()) return;
      const saver = new QcommitSaver(cluster.client, { prefix, ownsUnmarkedThreads });
      const step = await readStep(saver);
      expect(step).toBeLessThan(2);
      await (step === 0 ? putFirstCheckpoint : putCheckpoint)(saver, 3);
      expect(await readStep(saver)).toBe(3);
      await saver.deleteThread(threadId);
      expect(await listSessionIds(prefix)).toEqual([]);
    }
  });
}

test("deletes the threads of one user by prefix", async () => {
  const saver = new QcommitSaver(cluster.client);
  const otherIds = ["user-70/a", encodeURIComponent(threadId), "a\nb/log"];
  for (const id of ["user-7/b", ...otherIds]) await putCheckpoint(saver, 1, id);
  await putVersion1Thread("langgraph/");
  const storedTuple = await saver.getTuple(config);
  expect(await readStep(saver)).toBe(1);
  expect(await saver.migrateThreads()).toBe(1);
  expect(await saver.getTuple(config)).toEqual(storedTuple);
  await runFile(binaryPath, ["delete", "--prefix", "langgraph/user-7/", "--endpoints", cluster.endpoints.join()]);
  const listedIds: unknown[] = [];
  for await (const tuple of saver.list({})) listedIds.push(tuple.config.configurable?.thread_id);
  expect(listedIds.sort()).toEqual(otherIds.sort());
  expect(await listSessionIds("langgraph/")).toHaveLength(otherIds.length);
});

test("refuses a checkpoint after another worker has deleted its parent", async () => {
  const saver = new QcommitSaver(cluster.client, { prefix: "parent/" });
  await putCheckpoint(saver, 1);
  await putCheckpoint(saver, 2);
  const { messages } = await cluster.client.read(`parent/${threadId}/log`);
  expect(messages.map((message) => message.includes('"channel":"constant"'))).toEqual([true, false]);
  await new QcommitSaver(await cluster.connect(), { prefix: "parent/" }).deleteThread(threadId);
  for (const writer of [saver, new QcommitSaver(cluster.client, { prefix: "parent/" })]) {
    await expect(putCheckpoint(writer, 3)).rejects.toThrow(HistoryChangedError);
  }
  expect(await listSessionIds("parent/")).toEqual([]);
});

test("stores a whole checkpoint after another worker has pruned its parent", async () => {
  const saver = new QcommitSaver(cluster.client, { prefix: "pruned/" });
  await putCheckpoint(saver, 1);
  for (const id of ["21", "22"]) {
    await saver.put(config, { ...emptyCheckpoint(), id }, metadata, {});
    await new QcommitSaver(cluster.client, { prefix: "pruned/" }).prune([threadId]);
  }
  await putCheckpoint(saver, 3);
  expect(await readStep(saver)).toBe(3);
});

test("reports a format 1 thread as missing once its values have expired", async () => {
  const saver = new QcommitSaver(cluster.client, { prefix: "expired/" });
  await putVersion1Thread("expired/", "expired/a");
  await cluster.client.delete("expired/a/values");
  expect(await saver.getTuple({ configurable: { thread_id: "a" } })).toBeUndefined();
});

test("returns a serializer's exact bytes to it", async () => {
  const serde = {
    dumpsTyped: (value: unknown) =>
      Promise.resolve<[string, Uint8Array]>(["json", Buffer.from(`[9007199254740993,${JSON.stringify(value)}]`)]),
    loadsTyped(_: string, data: Uint8Array) {
      const text = Buffer.from(data).toString();
      expect(text).toContain("9007199254740993");
      return Promise.resolve((JSON.parse(text) as unknown[])[1]);
    },
  };
  const saver = new QcommitSaver(cluster.client, { prefix: "serde/", serde });
  await putCheckpoint(saver, 1);
  expect(await readStep(saver)).toBe(1);
});

test("runs, interrupts and resumes parallel subgraphs like MemorySaver", async () => {
  const steps = Annotation<number[]>({ reducer: (current, update) => current.concat(update), default: () => [] });
  const state = Annotation.Root({ steps });
  const subgraph = new StateGraph(state)
    .addNode("negate", (input) => ({ steps: input.steps.map((step) => -step) }))
    .addEdge(START, "negate")
    .compile();
  const builder = new StateGraph(state)
    .addNode("subgraph", subgraph)
    .addNode("review", () => ({ steps: [interrupt<string, number>("approve?")] }))
    .addConditionalEdges(START, () =>
      Array.from({ length: 150 }, (_, index) => new Send("subgraph", { steps: [index + 1] })),
    )
    .addEdge("subgraph", "review");
  const runGraph = async (checkpointer: BaseCheckpointSaver) => {
    const graph = builder.compile({ checkpointer });
    await graph.invoke({ steps: [] }, config);
    const result = await graph.invoke(new Command({ resume: 1000 }), config);
    const history: string[] = [];
    for await (const { checkpoint } of checkpointer.list(config))
      history.push(JSON.stringify(checkpoint.channel_values.steps ?? []));
    return { result, history: history.sort() };
  };
  expect(await runGraph(new QcommitSaver(cluster.client, { prefix: "graph/" }))).toEqual(
    await runGraph(new MemorySaver()),
  );
});

test("keeps every checkpoint of concurrent workers", async () => {
  const clients = await Promise.all(Array.from({ length: 8 }, () => cluster.connect()));
  const puts = clients.flatMap((client, clientIndex) => {
    const saver = new QcommitSaver(client, { prefix: "workers/" });
    return Array.from({ length: 20 }, (_, index) => putCheckpoint(saver, 1 + 20 * clientIndex + index));
  });
  const saver = new QcommitSaver(cluster.client, { prefix: "workers/" });
  for (const [index, storedConfig] of (await Promise.all(puts)).entries()) {
    expect((await saver.get(storedConfig))?.channel_values).toEqual({ constant: "a", step: index + 1 });
  }
});

test("completes an interrupted conversion before the next write", async () => {
  const [prefix, client] = [`${randomUUID()}/`, await cluster.connect()];
  await putVersion1Thread(prefix);
  client.delete = () => Promise.reject(new Error("crash"));
  await expect(putCheckpoint(new QcommitSaver(client, { prefix }), 2)).rejects.toThrow("crash");
  await putCheckpoint(new QcommitSaver(cluster.client, { prefix }), 3);
  expect(await listSessionIds(prefix)).toEqual([`${threadId}/log`]);
});

test.each(["", "user/"])("evicts format 1 threads with the ID prefix %j by their values", async (idPrefix) => {
  const [prefix, client] = [`${randomUUID()}/`, await cluster.connect()];
  const saver = new QcommitSaver(client, { prefix, cacheSize: 100_000 });
  const readPages = vi.spyOn(client, "readPages");
  const value = { type: "json", json: "x".repeat(50_000) };
  for (const name of "abc") {
    const baseId = prefix + encodeURIComponent(idPrefix + name);
    await putVersion1Thread(prefix, baseId);
    await client.commit(`${baseId}/values`, [JSON.stringify({ value })]);
  }
  for (const name of "abca") await saver.getTuple({ configurable: { thread_id: idPrefix + name } });
  expect(readPages.mock.calls.filter(([sessionId]) => sessionId.endsWith("a/values"))).toHaveLength(2);
});

test("separates the threads of savers with nested prefixes", async () => {
  const prefix = `${randomUUID()}/`;
  const outerSaver = new QcommitSaver(cluster.client, { prefix });
  const innerSaver = new QcommitSaver(cluster.client, { prefix: `${prefix}inner/` });
  for (const step of [1, 2]) {
    await putCheckpoint(innerSaver, step);
    await innerSaver.prune([threadId]);
    expect((await outerSaver.list({}).next()).done).toBe(true);
    await expect(outerSaver.deleteThread(`inner/${threadId}`)).rejects.toThrow(InvalidArgumentError);
    await expect(putCheckpoint(outerSaver, 1, `inner/${threadId}`)).rejects.toThrow(InvalidArgumentError);
    expect(await readStep(innerSaver)).toBe(step);
  }
});

test.each(["read", "write"])("keeps a thread deleted after an interrupted conversion, at a %s", async (operation) => {
  const [prefix, client] = [`${randomUUID()}/`, await cluster.connect()];
  await putVersion1Thread(prefix);
  client.delete = () => Promise.reject(new Error("crash"));
  await expect(putCheckpoint(new QcommitSaver(client, { prefix }), 2)).rejects.toThrow("crash");
  await cluster.client.deletePrefix(`${prefix}user-7/`);
  const saver = new QcommitSaver(cluster.client, { prefix });
  if (operation === "write") await saver.put(config, createCheckpoint(5), metadata, { constant: 1, step: 5 });
  expect(await saver.getTuple({ configurable: { thread_id: threadId, checkpoint_id: "1" } })).toBeUndefined();
  expect(await listSessionIds(prefix)).toEqual(operation === "write" ? [`${threadId}/log`] : []);
});

test("deletes only its own thread while the object store is unavailable", async () => {
  const [prefix, client] = [`${randomUUID()}/`, await cluster.connect()];
  const innerSaver = new QcommitSaver(client, { prefix: `${prefix}inner/` });
  await putCheckpoint(innerSaver, 1);
  client.readPages = () => {
    throw new StoreUnavailableError("the store is stopped");
  };
  const deletion = new QcommitSaver(client, { prefix }).deleteThread(`inner/${threadId}`);
  await expect(deletion).rejects.toThrow(StoreUnavailableError);
  expect(await listSessionIds(prefix)).toHaveLength(1);
  await innerSaver.deleteThread(threadId);
  expect(await listSessionIds(prefix)).toEqual([]);
});

test("removes a thread without an owner only if it cannot be another saver's, or the caller claims it", async () => {
  const prefix = `${randomUUID()}/`;
  for (const id of ["a", "inner/a"]) await putVersion1Thread(prefix, prefix + id);
  const saver = new QcommitSaver(cluster.client, { prefix });
  await saver.deleteThread("a");
  await expect(saver.deleteThread("inner/a")).rejects.toThrow("ownsUnmarkedThreads");
  await expect(saver.prune(["inner/a"])).rejects.toThrow("ownsUnmarkedThreads");
  const innerSaver = new QcommitSaver(cluster.client, { prefix: `${prefix}inner/`, ownsUnmarkedThreads: true });
  expect((await innerSaver.get({ configurable: { thread_id: "a" } }))?.channel_values).toEqual({
    constant: "a",
    step: 1,
  });
  await innerSaver.deleteThread("a");
  expect(await listSessionIds(prefix)).toEqual([]);
});
