import { expect, test } from "vitest";
import { deletePages } from "../src/delete-prefix.js";
import { InvalidArgumentError } from "../src/index.js";
import { useCluster } from "./cluster.js";

const cluster = useCluster();

test("counts and deletes several pages", async () => {
  const { client } = cluster;
  await Promise.all(Array.from({ length: 1100 }, (_, index) => client.commit(`user/${index}`, ["a"])));
  await client.commit("user", ["outside"]);
  const count = await client.deletePrefix("user/", { dryRun: true });
  expect(count).toMatchObject({ matchedCount: 1100, deletedCount: 0 });
  await client.commit("user/new", ["a"]);
  const result = await client.deletePrefix("user/", { cursor: count.startCursor });
  expect(result).toMatchObject({ deletedCount: 1100, skippedCount: 1 });
  const { sessions } = await client.list({ prefix: "user" });
  expect(sessions.map(({ sessionId }) => sessionId)).toEqual(["user", "user/new"]);
});

test.each(["", undefined])("refuses the prefix %j", async (prefix) => {
  await expect(cluster.client.deletePrefix(prefix as never)).rejects.toBeInstanceOf(InvalidArgumentError);
});

test("reports the cursor of the page that failed", async () => {
  const page = { matchedCount: 5, deletedCount: 5, skippedCount: 0, startCursor: "first", cursor: "second" };
  const sendRequest = (cursor: string) =>
    cursor === "second" ? Promise.reject(new Error("no response")) : Promise.resolve(page);
  await expect(deletePages(sendRequest, {})).rejects.toMatchObject({ code: "outcome_unknown", cursor: "second" });
});

test("continues at the first page with a skipped session", async () => {
  const page = { matchedCount: 5, deletedCount: 5, skippedCount: 1, startCursor: "first", cursor: "second" };
  const sendRequest = (cursor: string) =>
    cursor === "second" ? Promise.reject(new Error("no response")) : Promise.resolve(page);
  await expect(deletePages(sendRequest, {})).rejects.toMatchObject({ cursor: "first" });
});

test("a dry run and iterators keep the options of their call", async () => {
  const { client } = cluster;
  await client.commit("reused/1", ["a", "b"]);
  const options = { dryRun: true };
  const count = client.deletePrefix("reused/", options);
  options.dryRun = false;
  expect(await count).toMatchObject({ matchedCount: 1, deletedCount: 0 });

  const range = { lastCount: 2 };
  const iterators = [client.readPages("reused/1", range), client.watch("reused/1", range)];
  range.lastCount = 1;
  for (const pages of iterators) expect((await pages.next()).value).toMatchObject({ firstIndex: 0 });
});
