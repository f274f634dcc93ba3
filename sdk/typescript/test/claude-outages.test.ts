// The Claude Agent SDK lets a query continue after a failed append, and after a deletion of its session.
import { randomUUID } from "node:crypto";
import { expect, test, vi } from "vitest";
import { QcommitSessionStore } from "../src/claude-agent-sdk.js";
import { HistoryChangedError, OutcomeUnknownError, UnavailableError } from "../src/index.js";
import { useCluster } from "./cluster.js";

const cluster = useCluster();
const title = { type: "title" };
const createEntry = (index: number) => ({ type: "user", uuid: `${index}`, parentUuid: `${index - 1}` });
const otherEntry = { ...createEntry(1), uuid: "other" };

/** Returns a store whose session has entry 0, and whose commits fail until `endOutage`. */
async function startOutage(appliesCommits = false) {
  const [client, key] = [await cluster.connect(), { projectKey: randomUUID(), sessionId: "session" }];
  const [store, otherStore] = [
    new QcommitSessionStore(client, { cacheSize: 1 }),
    new QcommitSessionStore(cluster.client),
  ];
  await store.append(key, [createEntry(0)]);
  await store.load(key);
  const commit = vi.spyOn(client, "commit").mockImplementation(async (...parameters) => {
    if (!appliesCommits) throw new UnavailableError("no leader");
    await cluster.client.commit(...parameters);
    throw new OutcomeUnknownError("timeout", "");
  });
  const endOutage = () => {
    commit.mockRestore();
  };
  return { client, key, store, otherStore, endOutage };
}

test("stores the batches of an outage in the background, each once and in order", async () => {
  const { key, store, otherStore, endOutage } = await startOutage();
  for (const entries of [[createEntry(1), title], [createEntry(2)]]) {
    for (let attemptCount = 0; attemptCount < 3; attemptCount++) {
      await expect(store.append(key, entries)).rejects.toThrow(OutcomeUnknownError);
    }
  }
  endOutage();
  const expected = [createEntry(0), createEntry(1), title, createEntry(2)];
  await expect.poll(() => otherStore.load(key), { timeout: 30_000 }).toEqual(expected);
});

test.each([false, true])("stores a failed batch before the next one, with an applied attempt %s", async (isApplied) => {
  const { key, store, otherStore, endOutage } = await startOutage(isApplied);
  await expect(store.append(key, [createEntry(1), title])).rejects.toThrow(OutcomeUnknownError);
  endOutage();
  await store.append(key, [createEntry(2)]);
  expect(await otherStore.load(key)).toEqual([createEntry(0), createEntry(1), title, createEntry(2)]);
});

test("loads a failed batch, and does not store its repetition again", async () => {
  const { key, store, endOutage } = await startOutage();
  await expect(store.append(key, [title])).rejects.toThrow(OutcomeUnknownError);
  endOutage();
  expect(await store.load(key)).toEqual([createEntry(0), title]);
  await store.append(key, [title]);
  expect(await store.load(key)).toEqual([createEntry(0), title]);
});

test.each(["deletion", "own deletion", "append"])("discards a failed batch after a later %s", async (change) => {
  const { key, store, otherStore, endOutage } = await startOutage();
  await expect(store.append(key, [createEntry(1), title])).rejects.toThrow(OutcomeUnknownError);
  if (change === "append") await otherStore.append(key, [otherEntry]);
  else await (change === "deletion" ? otherStore : store).delete(key);
  endOutage();
  expect(await store.load(key)).toEqual(change === "append" ? [createEntry(0), otherEntry] : null);
});

test("stores a failed batch after another caller's title", async () => {
  const { key, store, otherStore, endOutage } = await startOutage();
  await expect(store.append(key, [createEntry(1)])).rejects.toThrow(OutcomeUnknownError);
  const customTitle = { type: "custom-title", uuid: "title" };
  await otherStore.append(key, [customTitle]);
  endOutage();
  expect(await store.load(key)).toEqual([createEntry(0), customTitle, createEntry(1)]);
});

test("ends its retries when the client is closed", async () => {
  const { client, key, store, endOutage } = await startOutage();
  await expect(store.append(key, [title])).rejects.toThrow(OutcomeUnknownError);
  const emitWarning = vi.spyOn(process, "emitWarning").mockReturnValue();
  client.close();
  endOutage();
  await expect
    .poll(() => JSON.stringify(emitWarning.mock.calls), { timeout: 30_000 })
    .toContain("discarded 1 failed appends");
  emitWarning.mockRestore();
});

test("does not let a query recreate its deleted session, but accepts an import", async () => {
  const key = { projectKey: randomUUID(), sessionId: "session" };
  const [store, otherStore] = [new QcommitSessionStore(cluster.client), new QcommitSessionStore(cluster.client)];
  await store.append(key, [createEntry(0)]);
  await otherStore.delete(key);
  for (const entry of [createEntry(1), title, createEntry(2)]) {
    await expect(store.append(key, [entry])).rejects.toThrow(HistoryChangedError);
  }
  expect((await cluster.client.list({ prefix: `claude/${key.projectKey}` })).sessions).toEqual([]);
  for (const entry of [createEntry(0), createEntry(1), title]) await store.append(key, [entry]);
  expect(await otherStore.load(key)).toEqual([createEntry(0), createEntry(1), title]);
});

// A known issue: the Claude Agent SDK ignores the error, and lets its query succeed.
test.fails("another worker loads a failed batch before its retry", async () => {
  const { client, key, store, otherStore, endOutage } = await startOutage();
  await store.append(key, [createEntry(1)]).catch(() => undefined);
  const entries = await otherStore.load(key);
  client.close();
  endOutage();
  expect(entries).toEqual([createEntry(0), createEntry(1)]);
});
