import { expect, test } from "vitest";
import { HistoryChangedError, type QcommitClient } from "../src/index.js";
import { decodeMessages, useCluster } from "./cluster.js";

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
  ["a delete", (client, sessionId) => client.delete(sessionId)],
])("does not resume after %s", async (sessionId, applyChange) => {
  const { client } = cluster;
  const position = await createPosition(sessionId);
  await applyChange(client, sessionId);
  await expect(client.watch(sessionId, position).next()).rejects.toBeInstanceOf(HistoryChangedError);
  await expect(client.watch(sessionId, { fromIndex: position.fromIndex }).next()).rejects.toThrow("rewriteVersion");
});
