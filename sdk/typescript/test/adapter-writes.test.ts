// The outcome, order and content of the adapters' writes.
import { randomBytes, randomUUID } from "node:crypto";
import { user } from "@openai/agents";
import { emptyCheckpoint } from "@langchain/langgraph-checkpoint";
import { expect, test, vi } from "vitest";
import { QcommitSessionStore } from "../src/claude-agent-sdk.js";
import { OutcomeUnknownError, UnavailableError } from "../src/index.js";
import { QcommitSaver } from "../src/langgraph.js";
import { QcommitSession } from "../src/openai-agents.js";
import { useCluster } from "./cluster.js";

const cluster = useCluster();
const createKey = () => ({ projectKey: randomUUID(), sessionId: "session" });
const createEntry = (uuid: string, content = uuid) => ({ type: "user", uuid, message: { role: "user", content } });
const manyItems = Array.from({ length: 10_001 }, () => user("appended"));

/** Returns a client that awaits `callback` after each commit with a message that contains `text`. */
async function interceptCommits(text: string, callback: () => unknown) {
  const client = await cluster.connect();
  const commit = client.commit.bind(client);
  client.commit = async (...args) => {
    const result = await commit(...args);
    if (args[1].some((message) => String(message).includes(text))) await callback();
    return result;
  };
  return client;
}

/** Returns a client that fails before it completes a write of several commits. */
async function connectCrashingClient() {
  const client = await cluster.connect();
  const commit = client.commit.bind(client);
  client.commit = (...args) =>
    String(args[1].at(-1)).includes('"kind":"end"') ? Promise.reject(new Error("crash")) : commit(...args);
  return client;
}

test("reports an unknown outcome if an append in parts cannot be confirmed", async () => {
  const client = await cluster.connect();
  vi.spyOn(client, "stat").mockRejectedValue(new UnavailableError("no leader"));
  await expect(new QcommitSession(client, randomUUID()).addItems(manyItems)).rejects.toThrow(OutcomeUnknownError);
});

test("does not repeat an append whose parts a later replacement has trimmed", async () => {
  const sessionId = randomUUID();
  const replacingSession = new QcommitSession(cluster.client, sessionId);
  const client = await interceptCommits('"append"', () =>
    replacingSession.replaceItems(manyItems.map(() => user("new"))),
  );
  await expect(new QcommitSession(client, sessionId).addItems(manyItems)).rejects.toThrow(OutcomeUnknownError);
  expect(await replacingSession.getItems(1)).toEqual([user("new")]);
});

test("leaves no item between the parts of a replacement", async () => {
  const sessionId = randomUUID();
  const otherSession = new QcommitSession(cluster.client, sessionId);
  const appendOnce = vi.fn().mockImplementationOnce(() => otherSession.addItems([user("secret")]));
  await new QcommitSession(await interceptCommits('"part"', appendOnce), sessionId).replaceItems(manyItems);
  expect(appendOnce).toHaveBeenCalled();
  expect(await otherSession.getItems()).toHaveLength(manyItems.length);
  const { messages } = await cluster.client.readAll(sessionId);
  expect(messages.filter((message) => message.includes('"secret"')).map(String)).toEqual([]);
});

test("confirms the deletion of a subpath without a later read", async () => {
  const key = { ...createKey(), subpath: "agent" };
  const store = new QcommitSessionStore(cluster.client);
  await store.append(key, [createEntry("1")]);
  const client = await interceptCommits("summary", () => {
    vi.spyOn(client, "readAll").mockRejectedValue(new UnavailableError("no leader"));
  });
  await new QcommitSessionStore(client).delete(key);
  expect(await store.load(key)).toBeNull();
});

test("summarizes a replaced entry by its new content", async () => {
  const [key, store] = [createKey(), new QcommitSessionStore(cluster.client)];
  await store.append(key, [createEntry("1", "secret"), createEntry("2")]);
  await store.append(key, [createEntry("1", "redacted")]);
  expect(await store.listSessionSummaries(key.projectKey)).toMatchObject([{ data: { firstPrompt: "redacted" } }]);
});

test("does not list the summary of a write whose records end at the limit of a commit", async () => {
  const [key, store] = [createKey(), new QcommitSessionStore(await connectCrashingClient())];
  const appendEntries = (name: string) =>
    store.append(
      key,
      Array.from({ length: 9999 }, (_, index) => createEntry(`${name}${index}`)),
    );
  await expect(Promise.all([appendEntries("a"), appendEntries("b")])).rejects.toThrow("crash");
  expect(await store.listSessionSummaries(key.projectKey)).toEqual([]);
});

test("applies the appends of two stores with one client in call order", async () => {
  const [key, entries] = [createKey(), ["1", "2", "3"].map((uuid) => createEntry(uuid))];
  const [store, otherStore] = [new QcommitSessionStore(cluster.client), new QcommitSessionStore(cluster.client)];
  await Promise.all(entries.map((entry, index) => (index === 1 ? otherStore : store).append(key, [entry])));
  expect(await store.load(key)).toEqual(entries);
});

test("prunes an incomplete write from a thread that has nothing else to remove", async () => {
  const [threadId, saver] = [randomUUID(), new QcommitSaver(await connectCrashingClient())];
  const metadata = { source: "loop", step: 0, parents: {} } as const;
  const config = await saver.put({ configurable: { thread_id: threadId } }, emptyCheckpoint(), metadata, {});
  await expect(saver.putWrites(config, [["a", new Uint8Array(randomBytes(13 << 20))]], "task")).rejects.toThrow(
    "crash",
  );
  await saver.prune([threadId]);
  expect((await cluster.client.stat(`langgraph/${threadId}/log`)).nextIndex).toBe(1);
});

test("refuses an instance whose content only toJSON returns", async () => {
  class Price {
    readonly #amount = 42;
    toJSON() {
      return { amount: this.#amount };
    }
  }
  const session = new QcommitSession(cluster.client, randomUUID());
  await expect(session.addItems([user("a", { price: new Price() })])).rejects.toThrow("price has a toJSON method");
  const append = new QcommitSessionStore(cluster.client).append(createKey(), [{ type: "user", price: new Price() }]);
  await expect(append).rejects.toThrow("has a toJSON method");
});
