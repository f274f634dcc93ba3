// What only the transport over fetch does. Its option `fetch` stands for the network and for proxies.
import { setTimeout } from "node:timers/promises";
import { expect, test, vi } from "vitest";
import loadXxhash from "xxhash-wasm";
import * as qcommit from "../src/index.js";
import { computeXxh64 } from "../src/xxh64.js";
import { decodeMessages, useCluster } from "./cluster.js";
import { findFreePort } from "./web.js";

const cluster = useCluster();

type Fetch = NonNullable<qcommit.ClientOptions["fetch"]>;

/** Returns a client whose next requests use `steps` in turn, and then the global fetch. */
async function connectWithSteps(...steps: Fetch[]): Promise<qcommit.QcommitClient> {
  const sendRequest: Fetch = (url, init) => ((!url.endsWith("/ping") && steps.shift()) || fetch)(url, init);
  return cluster.connect({ endpoints: cluster.urls, fetch: sendRequest });
}

const loseResponse: Fetch = (url, init) =>
  fetch(url, init).then(() => Promise.reject(new TypeError("Failed to fetch")));
const answerWith = (status: number) => () => Promise.resolve(new Response("<html>", { status }));
const neverAnswer: Fetch = (_, { signal }) =>
  new Promise((_, reject) => signal?.addEventListener("abort", () => reject(new Error("aborted"))));

test("computes XXH64 for every length of the last block", async () => {
  const xxhash = await loadXxhash();
  for (let length = 0; length < 200; length++) {
    const text = "ü😀 chat/".repeat(20).slice(0, length).toWellFormed();
    expect(computeXxh64(text)).toBe(xxhash.h64(text));
  }
});

test("applies a commit once through lost responses, errors of a proxy and silence", async () => {
  const client = await connectWithSteps(loseResponse, answerWith(502), answerWith(200), neverAnswer, loseResponse);
  const results = await Promise.all([
    client.commit("lost", ["a"], { expectedVersion: 0 }),
    client.commit("lost", ["b"]),
  ]);
  expect(results).toMatchObject([{ firstIndex: 0 }, { firstIndex: 1 }]);
  expect(decodeMessages(await client.readAll("lost"))).toEqual(["a", "b"]);
});

test("keeps the call order when a waiting write is aborted", async () => {
  const client = await connectWithSteps(answerWith(502), answerWith(502), answerWith(502));
  const controller = new AbortController();
  const commits = ["a", "b", "c"].map((message) =>
    client.commit("aborted", [message], { signal: message === "b" ? controller.signal : undefined }),
  );
  controller.abort();
  expect(await Promise.allSettled(commits)).toMatchObject([{}, { reason: { code: "unavailable" } }, {}]);
  expect(decodeMessages(await client.readAll("aborted"))).toEqual(["a", "c"]);
});

test("reports a refusal after a lost response as an unknown outcome", async () => {
  const refusedClient = await connectWithSteps(answerWith(413), loseResponse, answerWith(413));
  await expect(refusedClient.commit("refused", ["a"])).rejects.toBeInstanceOf(qcommit.TooLargeError);
  await expect(refusedClient.commit("refused", ["a"])).rejects.toBeInstanceOf(qcommit.OutcomeUnknownError);

  const takeOver: Fetch = (url, init) => cluster.client.acquireWriter("refused").then(() => fetch(url, init));
  const writer = await (await connectWithSteps(fetch, loseResponse, takeOver)).acquireWriter("refused");
  await expect(writer.commit(["b"])).rejects.toMatchObject({ code: "outcome_unknown", isFenced: true });
  expect(decodeMessages(await cluster.client.readAll("refused"))).toEqual(["a", "b"]);
});

test("allows for a request that a browser or a proxy has sent twice", async () => {
  const resendAfterTakeover: Fetch = async (url, init) => {
    await fetch(url, init);
    await cluster.client.acquireWriter("resent");
    return fetch(url, init);
  };
  const client = await connectWithSteps(fetch, resendAfterTakeover, fetch, ...Array<Fetch>(50).fill(answerWith(429)));
  const writer = await client.acquireWriter("resent");
  await expect(writer.commit(["stored"])).rejects.toMatchObject({ code: "outcome_unknown", isFenced: true });
  await expect(client.commit("resent", ["a"], { expectedVersion: 0 })).rejects.toThrow(qcommit.VersionConflictError);
  await expect(client.commit("resent", ["a"], { timeoutMs: 300 })).rejects.toThrow(qcommit.OutcomeUnknownError);
});

test("reports that a write had no effect if no connection was opened", async () => {
  const deadUrl = `http://127.0.0.1:${await findFreePort()}`;
  const refusal = await fetch(deadUrl).then(
    () => new Error("the port is in use"),
    (error: unknown) => error as Error,
  );
  const client = await connectWithSteps(...Array<Fetch>(50).fill(() => Promise.reject(refusal)));
  await expect(client.commit("unsent", ["a"], { timeoutMs: 300 })).rejects.toThrow(qcommit.UnavailableError);
});

test("reads a response that has no body stream", async () => {
  const sendRequest: Fetch = async (url, init) => {
    const response = await fetch(url, init);
    const content = await response.arrayBuffer();
    return Object.assign(new Response(null, response), { arrayBuffer: () => Promise.resolve(content) });
  };
  const client = await cluster.connect({ endpoints: cluster.urls, fetch: sendRequest });
  expect(await client.commit("unstreamed", ["a"])).toMatchObject({ nextIndex: 1 });
  expect(decodeMessages(await client.readAll("unstreamed"))).toEqual(["a"]);
  await expect(client.stat("missing")).rejects.toThrow(qcommit.NotFoundError);
});

test("opts out of the cache of a framework", async () => {
  const sendRequest = vi.fn<Fetch>(fetch);
  await (await cluster.connect({ endpoints: cluster.urls, fetch: sendRequest })).readAll("uncached");
  for (const [, init] of sendRequest.mock.calls) expect(init).toMatchObject({ cache: "no-store" });
});

test("uses no other cluster, and a restore only while its own is silent", async () => {
  const [own, restore, unrelated] = ["a-1", "a-2", "b-3"];
  const clusters = new Map([
    ["first.test", own],
    ["second.test", own],
  ]);
  // It stands for nodes of several clusters. A flush has an empty response.
  const flushed: string[] = [];
  const sendRequest: Fetch = (url, { headers }) => {
    const name = clusters.get(new URL(url).host);
    if (name === undefined) return Promise.reject(new TypeError("Failed to fetch"));
    const isAccepted = (new Headers(headers).get("Qcommit-Cluster") ?? name) === name;
    if (isAccepted && url.endsWith("/flush")) flushed.push(name);
    const unavailable = new Uint8Array([8, 9]);
    const responseHeaders = { "Content-Type": "application/protobuf", "Qcommit-Cluster": name };
    const status = isAccepted ? 200 : 503;
    return Promise.resolve(new Response(isAccepted ? null : unavailable, { status, headers: responseHeaders }));
  };
  const client = await cluster.connect({ endpoints: ["http://first.test", "http://second.test"], fetch: sendRequest });
  for (const other of [unrelated, restore]) {
    await client.flush();
    clusters.set("first.test", other).set("second.test", own);
    await client.flush();
    clusters.set("first.test", own).set("second.test", other);
  }
  clusters.set("first.test", unrelated).delete("second.test");
  await expect(client.flush(undefined, { timeoutMs: 300 })).rejects.toThrow(qcommit.UnavailableError);
  clusters.set("first.test", restore);
  await client.flush();
  expect(flushed).toEqual([own, own, own, own, restore]);
});

test("watches by long polls if a proxy withholds event streams", async () => {
  const sendRequest: Fetch = (url, init) => (url.includes("/watch?") ? neverAnswer : fetch)(url, init);
  const pages = (await cluster.connect({ endpoints: cluster.urls, fetch: sendRequest })).watch("buffered");
  for (const message of ["a", "b"]) {
    const [{ value }] = await Promise.all([pages.next(), cluster.client.commit("buffered", [message])]);
    expect(value && decodeMessages(value)).toEqual([message]);
  }
  await pages.return();
});

test("receives many commits through one event stream", async () => {
  const sendRequest = vi.fn<Fetch>(fetch);
  const client = await cluster.connect({ endpoints: cluster.urls, fetch: sendRequest });
  await cluster.client.commit("streamed", ["0"]);
  for await (const { nextIndex } of client.watch("streamed", { limit: 20 })) {
    await cluster.client.commit("streamed", [`${nextIndex}`]);
  }
  const paths = sendRequest.mock.calls.map(([url]) => new URL(url).pathname);
  expect(paths.filter((path) => path !== "/v1/ping")).toEqual(["/v1/read", "/v1/watch"]);
});

test("continues a watch whose event stream was completely received during a slow page", async () => {
  const client = await cluster.connect({ endpoints: cluster.urls });
  await cluster.client.commit("slow", ["0"]);
  const received: string[] = [];
  for await (const page of client.watch("slow")) {
    received.push(...decodeMessages(page));
    if (page.nextIndex < 3) await cluster.client.commit("slow", [`${page.nextIndex}`], { close: page.nextIndex === 2 });
    if (page.nextIndex === 2) await setTimeout(3000);
  }
  expect(received).toEqual(["0", "1", "2"]);
});

test("connects past dead endpoints, and names the cause if none is usable", async () => {
  const deadUrl = `http://127.0.0.1:${await findFreePort()}`;
  await (await cluster.connect({ endpoints: [deadUrl, deadUrl, `${cluster.urls[0]}/`] })).commit("connected", []);
  const connect = (options: qcommit.ClientOptions) => cluster.connect({ connectTimeoutMs: 3000, ...options });
  await Promise.all([
    expect(connect({ endpoints: [deadUrl] })).rejects.toThrow("ECONNREFUSED"),
    expect(connect({ endpoints: [`${cluster.urls[0]}/v1`] })).rejects.toThrow("does not exist"),
    expect(connect({ endpoints: cluster.urls, fetch: answerWith(200) })).rejects.toThrow("is not that of a node"),
    expect(connect({ endpoints: [deadUrl, "127.0.0.1:1"] })).rejects.toThrow("endpoints[1]"),
    expect(connect({ endpoints: ["http://user:secret@127.0.0.1:1"] })).rejects.toThrow('"http://...@127.0.0.1:1"'),
    expect(connect({ endpoints: [deadUrl], tls: {} })).rejects.toThrow("tls is set"),
    expect(connect({ endpoints: cluster.endpoints, fetch })).rejects.toThrow("fetch is set"),
  ]);
});
