import { randomUUID } from "node:crypto";
import * as sdk from "@anthropic-ai/claude-agent-sdk";
import { expect, test, vi } from "vitest";
import { QcommitSessionStore } from "../src/claude-agent-sdk.js";
import { useCluster } from "./cluster.js";

const cluster = useCluster();
const createStore = (client = cluster.client) => new QcommitSessionStore(client);
const createKey = () => ({ projectKey: randomUUID(), sessionId: "session" });

test("serves the SDK's session functions like InMemorySessionStore", async () => {
  const key = { projectKey: "-project", sessionId: randomUUID() };
  const uuids = [randomUUID(), randomUUID()];
  const entries = ["user", "assistant"].map((type, index) => ({
    type,
    uuid: uuids[index],
    parentUuid: uuids[index - 1] ?? null,
    sessionId: key.sessionId,
    timestamp: "2027-01-01T00:00:00.000Z",
    message: { role: type, content: `text ${index}` },
  }));
  const runFunctions = async (sessionStore: sdk.SessionStore) => {
    const options = { sessionStore, dir: "/project" };
    const listSummaries = async () => (await sdk.listSessions(options)).map(({ summary }) => summary).sort();
    await sessionStore.append(key, entries);
    await sessionStore.append({ ...key, subpath: "subagents/agent-a" }, entries);
    await sdk.renameSession(key.sessionId, "renamed", options);
    const fork = await sdk.forkSession(key.sessionId, { ...options, title: "fork" });
    expect(await sdk.getSessionMessages(fork.sessionId, options)).toHaveLength(2);
    expect(await listSummaries()).toEqual(["fork", "renamed"]);
    expect(await sdk.listSubagents(key.sessionId, options)).toEqual(["a"]);
    const messages = await sdk.getSessionMessages(key.sessionId, options);
    const subagentMessages = await sdk.getSubagentMessages(key.sessionId, "a", options);
    await sdk.deleteSession(key.sessionId, options);
    expect(await listSummaries()).toEqual(["fork"]);
    expect(await sdk.listSubagents(key.sessionId, options)).toEqual([]);
    return { messages, subagentMessages };
  };
  expect(await runFunctions(createStore())).toEqual(await runFunctions(new sdk.InMemorySessionStore()));
});

test("restores every JSON value, and deduplicates by uuid", async () => {
  const key = createKey();
  const entry = { ...(JSON.parse('{"__proto__":[1e18,null,"\\ud83d\\u0000"]}') as object), type: "user", uuid: "a" };
  const [title, update] = [{ type: "title" }, { type: "updated", uuid: "a" }];
  for (const store of [createStore(), createStore()]) await store.append(key, [entry, title]);
  expect(JSON.stringify(await createStore().load(key))).toBe(JSON.stringify([entry, title, title]));
  await createStore().append(key, [update]);
  expect(await createStore().load(key)).toEqual([update, title, title]);
});

test("keeps keys with separators distinct, and deletes one subpath", async () => {
  const store = createStore();
  const key = { projectKey: "a", sessionId: "b/c\n%" };
  await store.append({ projectKey: "a/b", sessionId: "c\n%" }, [{ type: "other" }]);
  for (const subpath of ["x", "y"]) await store.append({ ...key, subpath }, [{ type: subpath }]);
  expect(await store.load(key)).toBeNull();
  expect(await store.listSessions("a")).toEqual([]);
  await store.append(key, [{ type: "main" }]);
  await createStore().delete({ ...key, subpath: "x" });
  expect(await store.listSubkeys(key)).toEqual(["y"]);
  expect(await store.load(key)).toEqual([{ type: "main" }]);
  expect(await store.listSessions("a")).toMatchObject([{ sessionId: key.sessionId }]);
});

test("keeps each concurrent worker's entries in call order", async () => {
  const key = createKey();
  const indexes = Array.from({ length: 30 }, (_, index) => index);
  const workers = ["a", "b", "c", "d"].map(async (type) => {
    const store = createStore(await cluster.connect());
    const appends: Promise<void>[] = [];
    for (const index of indexes) {
      appends.push(store.append(key, [{ type, index }]));
      await appends.at(-3);
    }
    await Promise.all(appends);
    const entries = await createStore().load(key);
    expect(entries?.filter((entry) => entry.type === type).map(({ index }) => index)).toEqual(indexes);
  });
  await Promise.all(workers);
  const store = createStore();
  await Promise.all([store.append(key, [{ type: "a" }]), store.delete(key), store.append(key, [{ type: "b" }])]);
  expect(await createStore().load(key)).toEqual([{ type: "b" }]);
});

test("applies an append that exceeds a commit whole or not at all", async () => {
  const key = createKey();
  const client = await cluster.connect();
  const store = createStore(client);
  const entries = Array.from({ length: 12_000 }, (_, index) => ({ type: "user", index }));
  await store.append(key, entries.slice(0, 1));
  const commit = client.commit.bind(client);
  const spy = vi.spyOn(client, "commit");
  for (const [index, nextWriter] of [store, createStore()].entries()) {
    spy.mockImplementationOnce(commit).mockRejectedValueOnce(new Error("crash"));
    await expect(store.append(key, entries)).rejects.toThrow("crash");
    expect(await createStore().load(key)).toEqual(entries.slice(0, index + 1));
    expect(await createStore().listSessions(key.projectKey)).toHaveLength(1);
    await nextWriter.append(key, entries.slice(index + 1, index + 2));
  }
  await store.append(key, entries.slice(3));
  expect(await createStore().load(key)).toEqual(entries);
});

test("keeps an oversized entry, its neighbors and concurrent appends like InMemorySessionStore", async () => {
  const key = createKey();
  const batch = [{ type: "before" }, { type: "large", text: 'é"😀\\'.repeat(2 << 20) }, { type: "after" }];
  const appendEntries = async (store: sdk.SessionStore, otherStore: sdk.SessionStore) => {
    const subagentKey = { ...key, subpath: "a" };
    const small = [{ type: "concurrent" }];
    await Promise.all([store.append(key, batch), store.append(key, small), otherStore.append(subagentKey, small)]);
    const loaded = [await otherStore.load(key), await store.load(subagentKey)];
    await store.delete?.(subagentKey);
    expect(await otherStore.listSessions?.(key.projectKey)).toHaveLength(1);
    return JSON.stringify([...loaded, await otherStore.load(key)]);
  };
  const reference = new sdk.InMemorySessionStore();
  const actual = await appendEntries(createStore(), createStore(await cluster.connect()));
  expect(actual === (await appendEntries(reference, reference))).toBe(true);
});

test("completes an append that exceeds a commit while another worker appends after each of its commits", async () => {
  const [key, client, otherStore] = [createKey(), await cluster.connect(), createStore()];
  const commit = client.commit.bind(client);
  const spy = vi.spyOn(client, "commit").mockImplementation(async (...args) => {
    expect(spy.mock.calls.length).toBeLessThan(10);
    const result = await commit(...args);
    await otherStore.append(key, [{ type: "small" }]);
    return result;
  });
  await createStore(client).append(key, [{ type: "large", text: "a".repeat(17 << 20) }]);
  expect((await otherStore.load(key))?.map(({ type }) => type)).toEqual(["small", "small", "large", "small"]);
});

test.each([10, 4 << 20])("completes an append of %i bytes while another worker appends without pause", async (size) => {
  const [key, otherStore] = [createKey(), createStore(await cluster.connect())];
  const stop = new AbortController();
  let smallCount = 0;
  const otherAppends = (async () => {
    for (; !stop.signal.aborted; smallCount++) await otherStore.append(key, [{ type: "small" }]);
  })();
  try {
    for (let count = 0; count < 3; count++) {
      await createStore().append(key, [{ type: "custom-title", customTitle: "title", text: "a".repeat(size) }]);
    }
  } finally {
    stop.abort();
    await otherAppends;
  }
  expect((await otherStore.load(key))?.length).toBe(smallCount + 3);
  expect((await otherStore.listSessionSummaries(key.projectKey))[0]?.data).toMatchObject({ customTitle: "title" });
});

test("stores nothing of a deleted session with a later append", async () => {
  const [key, store] = [createKey(), createStore()];
  await store.append(key, [{ type: "custom-title", customTitle: "secret" }]);
  await createStore().delete(key);
  await store.append(key, [{ type: "new" }]);
  const { messages } = await cluster.client.readAll(`claude/${key.projectKey}/session`);
  expect(messages.join()).toContain('"new"');
  expect(messages.join()).not.toContain("secret");
});

test.each<[string, (store: QcommitSessionStore) => Promise<unknown>]>([
  ["key.sessionId has type undefined", (store) => store.delete({ projectKey: "a" } as never)],
  ['unknown property "subPath"', (store) => store.delete({ ...createKey(), subPath: "a" } as never)],
  ["key.subpath is empty", (store) => store.delete({ ...createKey(), subpath: "" })],
  ["projectKey has type undefined", (store) => store.listSessions(undefined as never)],
  ["entries has type object", (store) => store.append(createKey(), { type: "a" } as never)],
  ['"time" in entries[0] has type Date', (store) => store.append(createKey(), [{ type: "a", time: new Date() }])],
  ['"cost" in entries[0] has type number', (store) => store.append(createKey(), [{ type: "a", cost: NaN }])],
])("refuses an argument: %s", async (message, call) => {
  await expect(call(createStore())).rejects.toThrow(message);
});

test("advances mtime only with a transcript", async () => {
  const [store, key] = [createStore(), createKey()];
  await store.append(key, [{ type: "user" }]);
  const [sessionId, listing] = [`claude/${key.projectKey}/session`, await store.listSessions(key.projectKey)];
  const setTtl = async () => (await cluster.client.commit(sessionId, [], { ttlMs: 3_600_000 })).commitTime.getTime();
  await expect.poll(setTtl, { timeout: 30_000 }).toBeGreaterThan(listing[0]?.mtime ?? Infinity);
  expect(await store.listSessions(key.projectKey)).toEqual(listing);
  await cluster.client.commit(sessionId, ['{"formatVersion":2,"kind":"begin"}']);
  expect(await store.listSessions(key.projectKey)).toEqual(listing);
});
