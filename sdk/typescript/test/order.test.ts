import { randomBytes } from "node:crypto";
import { expect, test } from "vitest";
import { NotFoundError } from "../src/index.js";
import { decodeMessages, useCluster } from "./cluster.js";

const cluster = useCluster(["--buffer-limit", "16MiB"]);
const options = { timeoutMs: 55_000 };

/** Exceeds the buffer several times. A full buffer can refuse a large commit and admit the next one. */
function startCommits(sessionId: string) {
  return Array.from({ length: 48 }, (_, index) =>
    cluster.client.commit(sessionId, [randomBytes(index % 2 ? 70_000 : 2 << 20)], options),
  );
}

test("applies commits in call order with a full buffer", async () => {
  const results = await Promise.all(startCommits("commits"));
  expect(results.map(({ firstIndex }) => firstIndex)).toEqual([...results.keys()]);
});

test("does not undo a delete by retrying an earlier commit", async () => {
  await Promise.all([...startCommits("deleted"), cluster.client.delete("deleted", options)]);
  await expect(cluster.client.stat("deleted")).rejects.toBeInstanceOf(NotFoundError);
});

test("applies the writes that follow a failed one", async () => {
  const messages = Array.from({ length: 100 }, (_, index) => String(index));
  const commits = messages.map((commitId, index) =>
    cluster.client.commit("failed", [commitId], { commitId, expectedVersion: index % 25 ? undefined : 2 ** 40 }),
  );
  await Promise.allSettled(commits);
  expect(decodeMessages(await cluster.client.read("failed"))).toEqual(messages.filter((_, index) => index % 25));
});
