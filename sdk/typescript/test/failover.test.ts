import { randomBytes } from "node:crypto";
import { afterEach, expect, test, vi } from "vitest";
import { createCommitId, OutcomeUnknownError, UnavailableError } from "../src/index.js";
import { decodeMessages, TestCluster } from "./cluster.js";

let cluster: TestCluster;

async function startCluster(nodeFlags: string[] = []): Promise<void> {
  cluster = new TestCluster();
  await cluster.start(nodeFlags);
}

afterEach(() => cluster.stop());

/**
 * Starts 4 concurrent writers for each of 32 sessions, and returns a function that continues, ends and verifies them.
 */
async function startLoad(): Promise<() => Promise<void>> {
  const { client } = cluster;
  const histories = Array.from({ length: 32 }, (): string[] => []);
  let commitCount = 0;
  let finalCount = Infinity;
  const runWriter = async (history: string[], sessionIndex: number) => {
    while (commitCount < finalCount) {
      const message = String(commitCount++);
      const { firstIndex } = await client.commit(`load/${sessionIndex}`, [message]);
      // This holds only if commits are applied once and complete in version order.
      expect(firstIndex).toBe(history.length);
      expect(Number(message), "call order").toBeGreaterThan(Number(history.at(-1) ?? -1));
      history.push(message);
    }
  };
  const writers = Promise.all(histories.flatMap((history, index) => [1, 2, 3, 4].map(() => runWriter(history, index))));
  await vi.waitUntil(() => commitCount > 1000, { timeout: 30_000 });
  return async () => {
    finalCount = commitCount + 2000;
    await writers;
    for (const [index, history] of histories.entries()) {
      expect(decodeMessages(await client.readAll(`load/${index}`))).toEqual(history);
    }
  };
}

test("applies every commit once and in order when the leader is killed", async () => {
  await startCluster();
  const finishLoad = await startLoad();
  process.kill((await cluster.findLeader()).pid, "SIGKILL");
  await finishLoad();
});

test("moves away from a silent leader", async () => {
  await startCluster();
  const finishLoad = await startLoad();
  await cluster.pauseNodes([await cluster.findLeader()], finishLoad);
});

test("applies every commit once and in order when each gateway is silent in turn", async () => {
  await startCluster(["--client-routing=gateway"]);
  for (const node of cluster.nodes) {
    await cluster.pauseNodes([node], await startLoad());
    for (const { sessionId } of (await cluster.client.list()).sessions) await cluster.client.delete(sessionId);
  }
  let forwardedCount = 0;
  for (const node of cluster.nodes) {
    const metrics = await (await fetch(`http://${node.http_address}/metrics`)).text();
    forwardedCount += Number(/^qcommit_forwarded_requests_total (.+)$/m.exec(metrics)?.[1]);
  }
  expect(forwardedCount).toBeGreaterThan(9000);
});

test("applies every commit once and in order through splits", async () => {
  await startCluster();
  const finishLoad = await startLoad();
  for (const sessionId of ["load/0", "load/1"]) await cluster.splitPartition(sessionId);
  await finishLoad();
});

test("distinguishes a commit that was sent from one that was not", async () => {
  await startCluster();
  const { client } = cluster;
  // A client keeps no connection to an endpoint that is not in the partition map.
  const endpoints = cluster.endpoints.map((address) => address.replace("127.0.0.1", "localhost"));
  const unconnectedClient = await cluster.connect({ endpoints });
  await client.commit("unknown", ["a"]);
  const [sentError, unsentError] = await cluster.pauseNodes(cluster.nodes, () =>
    Promise.all(
      [client, unconnectedClient].map((sender) =>
        sender.commit("unknown", ["b"], { timeoutMs: 500 }).catch((error: unknown) => error),
      ),
    ),
  );
  expect(unsentError).toBeInstanceOf(UnavailableError);
  expect(sentError).toBeInstanceOf(OutcomeUnknownError);
  await client.commit("unknown", ["b"], { commitId: (sentError as OutcomeUnknownError).commitId });
  expect(decodeMessages(await client.read("unknown"))).toEqual(["a", "b"]);
});

test("retries buffer_full unless failOnBufferFull is set", async () => {
  await startCluster(["--buffer-limit", "16MiB"]);
  const message = randomBytes(1 << 20);
  const commitAll = (client: TestCluster["client"], sessionId: string) =>
    Promise.allSettled(Array.from({ length: 40 }, () => client.commit(sessionId, [message], { timeoutMs: 50_000 })));
  const results = await commitAll(await cluster.connect({ failOnBufferFull: true }), "refused");
  const refused = results.filter((result) => result.status === "rejected");
  expect(refused.length).toBeGreaterThan(0);
  for (const { reason } of refused) expect(reason).toMatchObject({ code: "buffer_full" });
  expect((await cluster.client.stat("refused")).nextIndex).toBe(40 - refused.length);
  expect((await commitAll(cluster.client, "retried")).filter(({ status }) => status === "rejected")).toEqual([]);
  expect((await cluster.client.stat("retried")).nextIndex).toBe(40);
});

test("reports a commit ID that has left the deduplication window without applying it again", async () => {
  await startCluster(["--dedup-window", "2s", "--flush-interval", "200ms", "--erase-deadline", "10s"]);
  const { client } = cluster;
  const commitId = createCommitId();
  await client.commit("expired", ["a"], { commitId });
  const getRetryError = async () => {
    // An idle partition keeps its expired commit IDs.
    await client.commit("expired", []);
    return client.commit("expired", ["a"], { commitId }).then(
      () => undefined,
      (error: unknown) => error,
    );
  };
  expect(await vi.waitUntil(getRetryError, { timeout: 30_000, interval: 200 })).toMatchObject({
    code: "outcome_unknown",
    commitId,
  });
  expect(decodeMessages(await client.read("expired"))).toEqual(["a"]);
});
