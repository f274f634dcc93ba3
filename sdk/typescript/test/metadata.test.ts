import { expect, test } from "vitest";
import * as qcommit from "../src/index.js";
import { useCluster } from "./cluster.js";

const cluster = useCluster();

test("sets, keeps, replaces and clears metadata", async () => {
  const { client } = cluster;
  for (const [metadata, expected] of [
    [undefined, undefined],
    ['{"title":"Tromsø"}', '{"title":"Tromsø"}'],
    [undefined, '{"title":"Tromsø"}'],
    [Buffer.from('"Bergen"'), '"Bergen"'],
    ["", undefined],
  ] as const) {
    await client.commit("titled", [], { metadata });
    expect((await client.stat("titled")).metadata?.toString()).toBe(expected);
    const { sessions } = await client.list({ prefix: "titled" });
    expect(sessions.map((session) => session.metadata?.toString())).toEqual([expected]);
  }
});

test.each([
  [{ title: "a" }, /metadata has type object/],
  [null, /metadata has type null/],
  ["1".repeat(1025), /metadata has 1025 bytes/],
  ["text", /is not a JSON value/],
])("refuses invalid metadata %#", async (metadata, expected) => {
  await expect(cluster.client.commit("refused", ["a"], { metadata: metadata as string })).rejects.toThrow(expected);
  await expect(cluster.client.stat("refused")).rejects.toBeInstanceOf(qcommit.NotFoundError);
});

test("lists pages by recency", async () => {
  const { client } = cluster;
  const expected = [];
  for (let index = 0; index < 40; index++) {
    const sessionId = `recent/${index}`.padEnd(1024, "x");
    const metadata = Buffer.from(String(index));
    const { version, commitTime } = await client.commit(sessionId, [], { metadata });
    expected.unshift({ sessionId, version, updateTime: commitTime, metadata });
  }
  let cursor: string | undefined;
  for (let start = 0; start < 40; start += 15) {
    const page = await client.list({ prefix: "recent/", order: "recent", cursor, limit: 15 });
    expect(page.sessions).toEqual(expected.slice(start, start + 15));
    cursor = page.cursor;
  }
  expect(cursor).toBeUndefined();
  await expect(client.list({ order: "newest" as "id" })).rejects.toThrow('order is "newest"');
});

test("adds commit times to every page", async () => {
  const { client } = cluster;
  const first = await client.commit("times", ["a", "b".repeat(5 << 20)]);
  const second = await client.commit("times", ["c"]);
  const { commitTimes } = await client.readAll("times", { withCommitTimes: true });
  expect(commitTimes).toEqual([first.commitTime, first.commitTime, second.commitTime]);
  expect((await client.read("times", { lastCount: 1 })).commitTimes).toBeUndefined();
});

test("a list refuses the cursor of the other order", async () => {
  const { client } = cluster;
  const prefix = "0123456789abcdef/";
  for (const suffix of "ab") await client.commit(prefix + suffix, ["1"]);
  const byId = await client.list({ prefix, limit: 1 });
  const recent = await client.list({ prefix, order: "recent", limit: 1 });
  await expect(client.list({ cursor: recent.cursor })).rejects.toThrow("with this order");
  await expect(client.list({ order: "recent", cursor: byId.cursor })).rejects.toThrow("with this order");
  await expect(client.list({ order: "recent", cursor: recent.cursor?.slice(1) })).rejects.toThrow("with this order");
});
