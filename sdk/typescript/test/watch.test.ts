import { expect, test, vi } from "vitest";
import { HistoryChangedError, NotFoundError, type QcommitClient } from "../src/index.js";
import { watchPages } from "../src/page-reader.js";
import { FramedSubscription } from "../src/subscription-set.js";
import { decodeMessages, isOverFetch, useCluster } from "./cluster.js";

const cluster = useCluster();

async function createPosition(sessionId: string) {
  await cluster.client.commit(sessionId, ["a", "b"]);
  const { nextIndex, rewriteVersion } = await cluster.client.read(sessionId);
  return { fromIndex: nextIndex, rewriteVersion, signal: AbortSignal.timeout(10_000) };
}

test("resumes in an unchanged history", async () => {
  const position = await createPosition("unchanged");
  await cluster.client.commit("unchanged", ["c"]);
  const { value } = await cluster.client.watch("unchanged", position).next();
  expect(value && decodeMessages(value)).toEqual(["c"]);
});

test.each<[string, (client: QcommitClient, sessionId: string) => Promise<unknown>]>([
  ["a longer replacement", (client, sessionId) => client.commit(sessionId, ["x", "y", "z"], { truncateFrom: 0 })],
  ["a shorter replacement", (client, sessionId) => client.commit(sessionId, ["x"], { truncateFrom: 0 })],
  ["a trim", (client, sessionId) => client.commit(sessionId, ["c", "d"], { trimBefore: 3 })],
  [
    "a recreation",
    (client, sessionId) => client.delete(sessionId).then(() => client.commit(sessionId, ["x", "y", "z"])),
  ],
  ["a delete", (client, sessionId) => client.delete(sessionId)],
])("does not resume after %s", async (sessionId, applyChange) => {
  const { client } = cluster;
  const position = await createPosition(sessionId);
  const cursor = client.formatCursor(sessionId, await client.read(sessionId));
  await applyChange(client, sessionId);
  await expect(client.watch(sessionId, { cursor }).next()).rejects.toBeInstanceOf(HistoryChangedError);
  await expect(client.watch(sessionId, position).next()).rejects.toBeInstanceOf(HistoryChangedError);
  await expect(client.watch(sessionId, { fromIndex: position.fromIndex }).next()).rejects.toThrow("rewriteVersion");
});

test("resumes from a cursor in the shared format, and only in its session", async () => {
  const { client } = cluster;
  const { version } = await client.commit("a", ["a", "b"]);
  const cursor = (await client.watch("a", { lastCount: 1 }).next()).value?.cursor;
  expect(cursor).toBe(`w1-d24ec4f1a98c6e5b-${version}-2-${(await client.read("a")).clusterId}`);
  await client.commit("a", ["c", "d"]);
  const { value } = await client.watch("a", { lastCount: 1, cursor }).next();
  expect(value && decodeMessages(value)).toEqual(["c", "d"]);
  await expect(client.watch("b", { cursor }).next()).rejects.toThrow("belongs to another session");
  await expect(client.watch("a", { cursor: "2" }).next()).rejects.toThrow("expected the cursor of a watch");
});

test("detects a trim of a session that was missing", async () => {
  const { client } = cluster;
  const cursor = client.formatCursor("missing", await client.readAll("missing"));
  await client.commit("missing", ["a", "b"], { trimBefore: 1 });
  const takePage = vi.fn().mockRejectedValueOnce(new NotFoundError());
  takePage.mockResolvedValueOnce(undefined).mockResolvedValueOnce({ read: await client.read("missing") });
  const pages = watchPages("missing", () => ({ needsLongPoll: true, takePage, cancel: vi.fn() }), vi.fn(), {});
  await expect(pages.next()).rejects.toThrow("trimmed");
  await expect(client.watch("missing", { cursor }).next()).rejects.toThrow("trimmed");
});

test("does not resume from the cursor of another cluster", async () => {
  const { client } = cluster;
  await client.commit("foreign", ["a", "b"]);
  const page = await client.read("foreign", { limit: 1 });
  const cursor = client.formatCursor("foreign", { ...page, clusterId: "00000000000000c1" });
  await expect(client.watch("foreign", { cursor }).next()).rejects.toBeInstanceOf(HistoryChangedError);
});

// An event stream has no queue in the client.
test.skipIf(isOverFetch)("drops the queued pages of a deleted session", async () => {
  const handleEnd = vi.spyOn(FramedSubscription.prototype, "handleEnd");
  const { client } = cluster;
  await client.commit("queued", ["a"]);
  const pages = client.watch("queued");
  await pages.next();
  await client.commit("queued", ["secret"]);
  await client.delete("queued");
  await expect.poll(() => handleEnd.mock.calls.length, { timeout: 20_000 }).toBeGreaterThan(0);
  handleEnd.mockRestore();
  await expect(pages.next()).rejects.toThrow(HistoryChangedError);
});
