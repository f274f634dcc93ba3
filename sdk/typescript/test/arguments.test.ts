import { expect, test } from "vitest";
import { InvalidArgumentError, QcommitClient } from "../src/index.js";
import { QcommitSaver } from "../src/langgraph.js";
import { QcommitSession } from "../src/openai-agents.js";
import { decodeMessages, useCluster } from "./cluster.js";

const cluster = useCluster();

const addItem = (client: QcommitClient, item: unknown) => new QcommitSession(client, "a").addItems([item as never]);
const circularItem: Record<string, unknown> = {};
circularItem.self = circularItem;

test.each<[string, (client: QcommitClient) => unknown]>([
  ["options has type string", (client) => client.list("tenant/" as never)],
  ["options has type number", (client) => client.delete("a", 9 as never)],
  ["options has type AbortSignal", (client) => client.stat("a", AbortSignal.abort() as never)],
  ['unknown property "expected_version"', (client) => client.delete("a", { expected_version: 9 } as never)],
  ['unknown property "truncateFrom"', (client) => client.delete("a", { truncateFrom: 1 } as never)],
  ['unknown property "commitID"', (client) => client.commit("a", ["b"], { commitID: "b" } as never)],
  ['unknown property "last"', (client) => client.read("a", { last: 1 } as never)],
  ['unknown property "from"', (client) => client.readAll("a", { from: 1 } as never)],
  ['unknown property "prefix"', (client) => client.listAll(undefined, { prefix: "b" } as never).next()],
  ['unknown property "timeout"', (client) => client.flush(undefined, { timeout: 1 } as never)],
  ["options has type boolean", (client) => client.readPages("a", true as never).next()],
  ["options has type function", (client) => client.watch("a", String as never).next()],
  ["limit has type string", (client) => client.readAll("a", { lastCount: 1, limit: "1" as never })],
  ["signal has type AbortController", (client) => client.stat("a", { signal: new AbortController() as never })],
  ["expectedVersion has type bigint", (client) => client.delete("a", { expectedVersion: 1n as never })],
  ["commitId has type number", (client) => client.commit("a", [], { commitId: 1 as never })],
  ["commitId has an unpaired surrogate", (client) => client.commit("a", ["b"], { commitId: "\ud83d" })],
  ["messages[1] has an unpaired surrogate at index 2", (client) => client.commit("a", ["b", "😀\ud83d"])],
  ["messages[0] has type undefined", (client) => client.commit("a", new Array<string>(1))],
  ["options has type undefined", () => QcommitClient.connect(undefined as never)],
  ['unknown property "TLS"', () => cluster.connect({ TLS: {} } as never)],
  ["tls has type boolean", () => cluster.connect({ tls: true as never })],
  ['tls has the unknown property "cert"', () => cluster.connect({ tls: { cert: "" } as never })],
  ["tls.ca has no PEM block", () => cluster.connect({ tls: { ca: "ca.crt" } })],
  ["token has type Uint8Array", () => cluster.connect({ token: Buffer.from("secret") as never })],
  ["failOnBufferFull has type string", () => cluster.connect({ failOnBufferFull: "false" as never })],
  ["client has type Promise", (client) => new QcommitSession(Promise.resolve(client) as never, "a")],
  ["sessionId has type object", (client) => new QcommitSession(client, { sessionId: "a" } as never)],
  ["limit has type null", (client) => new QcommitSession(client, "a").getItems(null as never)],
  ["items has type object", (client) => new QcommitSession(client, "a").addItems({ role: "user" } as never)],
  ["items[0] has type string", (client) => addItem(client, "text")],
  ["items[0].scores[0] is NaN", (client) => addItem(client, { scores: [NaN] })],
  ["items[0].id has type bigint", (client) => addItem(client, { id: 1n })],
  ["items[0].id is 9223372036854776000", (client) => addItem(client, { id: 2 ** 63 })],
  ["items[0].data has type Map", (client) => addItem(client, { data: new Map([[1, 2]]) })],
  ["items[0].data has the reserved property", (client) => addItem(client, { data: { $qcommit_base64: "" } })],
  ["items[0].self is a circular reference", (client) => addItem(client, circularItem)],
  ['unknown property "keyPrefix"', (client) => new QcommitSaver(client, { keyPrefix: "b/" } as never)],
  ["serde.dumpsTyped has type undefined", (client) => new QcommitSaver(client, { serde: {} as never })],
  ["thread_id has type object", (client) => new QcommitSaver(client).getTuple({ configurable: { thread_id: {} } })],
  ["config has type string", (client) => new QcommitSaver(client).list("thread" as never).next()],
  ["threadIds has type string", (client) => new QcommitSaver(client).prune("thread" as never)],
  ['strategy is "all"', (client) => new QcommitSaver(client).prune([], { strategy: "all" as never })],
  ["threadId has type undefined", (client) => new QcommitSaver(client).deleteThread(undefined as never)],
])("reports that %s", async (message, sendRequest) => {
  const { client } = cluster;
  await client.commit("a", ["a"], { truncateFrom: 0 });
  await expect(Promise.resolve(client).then(sendRequest)).rejects.toMatchObject({
    code: "invalid_argument",
    message: expect.stringContaining(message) as string,
  });
  expect(decodeMessages(await client.read("a"))).toEqual(["a"]);
});

test("refuses a token with a control character without printing it", async () => {
  await expect(QcommitClient.connect({ endpoints: ["127.0.0.1:1"], token: "secret\nsecret" })).rejects.toThrow(
    new InvalidArgumentError("token contains a character other than printable ASCII"),
  );
});
