import { execFileSync } from "node:child_process";
import { setImmediate } from "node:timers/promises";
import { expect, test } from "vitest";
import * as qcommit from "../src/index.js";
import { binaryPath, decodeMessages, isOverFetch, useCluster } from "./cluster.js";

const cluster = useCluster();

test("commits, reads, flushes and deletes a session", async () => {
  const { client } = cluster;
  const bytes = Uint8Array.of(0, 255);
  const pending = client.commit("basic/ü 😀", ["first", "", bytes]);
  bytes.fill(1);
  const { version, commitTime, ...indexes } = await pending;
  expect(indexes).toEqual({ firstIndex: 0, nextIndex: 3 });
  expect(Math.abs(commitTime.getTime() - Date.now())).toBeLessThan(60_000);
  expect((await client.read("basic/ü 😀")).messages).toEqual([
    Buffer.from("first"),
    Buffer.alloc(0),
    Buffer.of(0, 255),
  ]);
  await client.flush("basic/ü 😀");
  const expectedStat = { version, ...indexes, updateTime: commitTime, flushed: true, sizeBytes: 7 };
  expect(await client.stat("basic/ü 😀")).toEqual(expectedStat);
  expect(await client.delete("basic/ü 😀")).toBe(true);
  expect(await client.delete("basic/ü 😀")).toBe(false);
  await expect(client.stat("basic/ü 😀")).rejects.toBeInstanceOf(qcommit.NotFoundError);
});

test("truncates, trims and checks the expected version", async () => {
  const { client } = cluster;
  const first = await client.commit("rewrite", ["a", "b", "c"], { expectedVersion: 0 });
  const second = await client.commit("rewrite", ["d"], {
    expectedVersion: first.version,
    truncateFrom: 2,
    trimBefore: 1,
  });
  expect(decodeMessages(await client.read("rewrite"))).toEqual(["b", "d"]);
  await expect(client.commit("rewrite", [], { expectedVersion: 0 })).rejects.toMatchObject({
    name: "VersionConflictError",
    code: "version_conflict",
    currentVersion: second.version,
  });
});

test("deduplicates a commit ID and refuses other content", async () => {
  const { client } = cluster;
  const commitId = qcommit.createCommitId();
  const first = await client.commit("dedup", ["a"], { commitId });
  expect(await client.commit("dedup", ["a"], { commitId })).toEqual(first);
  await expect(client.commit("dedup", ["b"], { commitId })).rejects.toBeInstanceOf(qcommit.CommitIdReusedError);
  expect(decodeMessages(await client.read("dedup"))).toEqual(["a"]);
});

test("applies and completes concurrent commits of mixed sizes in call order", async () => {
  const completed: number[] = [];
  const commits = Array.from({ length: 600 }, async (_, index) => {
    const { firstIndex } = await cluster.client.commit("ordered", ["x".repeat(index % 100 === 50 ? 200_000 : 10)]);
    expect(firstIndex).toBe(index);
    completed.push(index);
  });
  await Promise.all(commits);
  expect(completed).toEqual([...commits.keys()]);
});

test("accepts a commit of exactly 16 MiB", async () => {
  const message = Buffer.alloc(16 << 20, "abc");
  await cluster.client.commit("largest", [message]);
  expect((await cluster.client.read("largest")).messages[0]?.equals(message)).toBe(true);
});

test("does not time out a commit whose response arrived while the event loop was blocked", async () => {
  await cluster.client.commit("blocked", ["a"]);
  const pending = cluster.client.commit("blocked", ["b"], { timeoutMs: 100 });
  await setImmediate();
  const endTime = performance.now() + 200;
  const readSession = () => execFileSync(binaryPath, ["read", "blocked", "--endpoints", cluster.endpoints.join()]);
  while (!readSession().includes("b") || performance.now() < endTime);
  // The commit's response precedes that of this later request.
  readSession();
  expect((await pending).nextIndex).toBe(2);
});

test("reads a tail that is too large for the connection of small writes", async () => {
  const messages = ["a".repeat(100_000), "b"];
  await cluster.client.commit("tail", messages);
  expect(decodeMessages(await cluster.client.read("tail", { lastCount: 2 }))).toEqual(messages);
});

test.each<[string, (client: qcommit.QcommitClient) => Promise<unknown>, qcommit.ErrorCode]>([
  ["sessionId is empty", (client) => client.flush(""), "invalid_argument"],
  ["unpaired surrogate", (client) => client.stat("\ud800"), "invalid_argument"],
  ["truncateFrom is -1", (client) => client.commit("bad", [], { truncateFrom: -1 }), "invalid_argument"],
  ["messages[0] has type object", (client) => client.commit("bad", [{} as string]), "invalid_argument"],
  ["truncate_from", (client) => client.commit("bad", [], { truncateFrom: 5 }), "invalid_argument"],
  ["16777217 bytes", (client) => client.commit("bad", [Buffer.alloc((16 << 20) + 1)]), "too_large"],
  ["endpoints", () => qcommit.QcommitClient.connect({ endpoints: ["grpc://127.0.0.1:1"] }), "invalid_argument"],
])("reports %s", async (message, sendRequest, code) => {
  await expect(sendRequest(cluster.client)).rejects.toMatchObject({
    code,
    message: expect.stringContaining(message) as string,
  });
});

test.each<[string, (client: qcommit.QcommitClient, sessionId: string) => Promise<unknown>]>([
  ["truncated", (client, sessionId) => client.commit(sessionId, ["new"], { truncateFrom: 0 })],
  ["trimmed", (client, sessionId) => client.commit(sessionId, [], { trimBefore: 3 })],
  ["deleted", (client, sessionId) => client.delete(sessionId)],
])("detects a session that is %s between pages", async (change, applyChange) => {
  const { client } = cluster;
  for (const fill of "abc") await client.commit(change, [Buffer.alloc(3 << 20, fill)]);
  expect((await client.readAll(change)).messages.map((message) => message.toString("utf8", 0, 1))).toEqual([
    "a",
    "b",
    "c",
  ]);
  expect(await client.readAll(change, { limit: 2 })).toMatchObject({ firstIndex: 0, nextIndex: 2 });
  const pages = client.readPages(change);
  expect((await pages.next()).value?.hasMore).toBe(true);
  await applyChange(client, change);
  await expect(pages.next()).rejects.toMatchObject({
    code: "history_changed",
    message: expect.stringContaining(`was ${change}`) as string,
  });
});

test("watches a session from before its creation", async () => {
  const { client } = cluster;
  const pages = client.watch("watched", { limit: 2 });
  for (const message of ["a", "b"]) {
    const [{ value }] = await Promise.all([pages.next(), client.commit("watched", [message])]);
    expect(value && decodeMessages(value)).toEqual([message]);
  }
  expect((await pages.next()).done).toBe(true);
});

test("ends a long poll at waitMs, on abort and on close", async () => {
  const client = await cluster.connect({ maxInFlightCount: 1 });
  const { version } = await client.commit("poll", ["a"]);
  expect(await client.read("poll", { afterVersion: version, waitMs: 700 })).toMatchObject({ version });
  const options = { afterVersion: version, waitMs: 60_000 };
  await expect(client.read("poll", { ...options, signal: AbortSignal.timeout(10) })).rejects.toThrow("aborted");
  const poll = client.read("poll", options);
  await expect(client.stat("poll")).rejects.toBeInstanceOf(qcommit.BufferFullError);
  client.close();
  await expect(poll).rejects.toBeInstanceOf(qcommit.UnavailableError);
  await expect(client.stat("poll")).rejects.toThrow("closed");
});

test("routes, lists and flushes with a partition map that splits have made stale", async () => {
  const [writer, lister, flusher] = await Promise.all([cluster.connect(), cluster.connect(), cluster.connect()]);
  // These two IDs have the opposite order in UTF-16.
  const sessionIds = [...Array.from({ length: 300 }, (_, index) => `list/${1000 + index}`), "list/\uffee", "list/😀"];
  for (const sessionId of sessionIds.slice(0, 3)) await cluster.splitPartition(sessionId);
  await Promise.all(sessionIds.map((sessionId) => writer.commit(sessionId, [sessionId])));
  const listed: string[] = [];
  for (let cursor: string | undefined = ""; cursor !== undefined;) {
    const page: qcommit.SessionList = await lister.list({ prefix: "list/", cursor, limit: 70 });
    expect(page.sessions.length).toBe(Math.min(70, sessionIds.length - listed.length));
    listed.push(...page.sessions.map(({ sessionId }) => sessionId));
    cursor = page.cursor;
  }
  expect(listed).toEqual(sessionIds);
  await flusher.flush();
  for (const sessionId of sessionIds) expect((await flusher.stat(sessionId)).flushed).toBe(true);
});

// Over fetch, the 80,000 writes take longer than their timeout.
test.skipIf(isOverFetch)("ends a page after many deleted sessions", async () => {
  const { client } = cluster;
  const deletedIds = Array.from({ length: 40_000 }, (_, index) => `deleted/b/${index}`);
  await Promise.all(["deleted/a", "deleted/c", ...deletedIds].map((sessionId) => client.commit(sessionId, [])));
  await Promise.all(deletedIds.map((sessionId) => client.delete(sessionId)));
  const { sessions, cursor } = await client.list({ prefix: "deleted/" });
  expect(sessions).toMatchObject([{ sessionId: "deleted/a" }]);
  const lastPage = await client.list({ prefix: "deleted/", cursor });
  expect(lastPage).toMatchObject({ sessions: [{ sessionId: "deleted/c" }], cursor: undefined });
});
