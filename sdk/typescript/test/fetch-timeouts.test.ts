// The time limits of the transport over fetch, with scripted nodes and a fake clock.
import { beforeEach, expect, onTestFinished, test, vi } from "vitest";
import { QcommitClient } from "../src/index.js";

beforeEach(() => {
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout", "performance"] });
  return () => void vi.useRealTimers();
});

/** Each request gets an empty success after `getDelayMs`, and a watch an event stream that then stays silent. */
async function connectToNodes(getDelayMs: (url: URL) => number) {
  const requests: URL[] = [];
  const client = await QcommitClient.connect({
    endpoints: ["http://first.test", "http://second.test"],
    fetch: async (text, { signal }) => {
      const url = new URL(text);
      requests.push(url);
      const delayMs = getDelayMs(url);
      await new Promise((resolve, reject) => {
        signal?.addEventListener("abort", () => reject(new Error("aborted")));
        if (delayMs === 0) resolve(undefined);
        else if (delayMs !== Infinity) setTimeout(resolve, delayMs);
      });
      if (url.pathname !== "/v1/watch")
        return new Response(null, { headers: { "Content-Type": "application/protobuf" } });
      const body = new ReadableStream({ start: (controller) => controller.enqueue(Buffer.from(": comment\n\n")) });
      return new Response(body, { headers: { "Content-Type": "text/event-stream" } });
    },
  });
  onTestFinished(() => client.close());
  const getHosts = (path: string) => requests.filter(({ pathname }) => pathname === path).map(({ host }) => host);
  return { client, getHosts };
}

test("sends a commit at once while reads hang", async () => {
  const { client } = await connectToNodes(({ pathname }) => (pathname === "/v1/read" ? Infinity : 0));
  void Promise.allSettled(Array.from({ length: 300 }, (_, index) => client.read(`cold/${index}`)));
  const onResult = vi.fn();
  void client.commit("live", ["a"]).then(onResult);
  await vi.advanceTimersByTimeAsync(100);
  expect(onResult).toHaveBeenCalled();
});

test("sends a commit at once while others are retried after slow attempts", async () => {
  let commitDelayMs = Infinity;
  const { client } = await connectToNodes(({ pathname }) => (pathname === "/v1/commit" ? commitDelayMs : 0));
  void Promise.allSettled(Array.from({ length: 128 }, (_, index) => client.commit(`leaderless/${index}`, ["a"])));
  await vi.advanceTimersByTimeAsync(3000);
  commitDelayMs = 0;
  const onResult = vi.fn();
  void client.commit("live", ["a"]).then(onResult);
  await vi.advanceTimersByTimeAsync(100);
  expect(onResult).toHaveBeenCalled();
});

test("gives large commits the time of all uploads that share the link", async () => {
  const { client, getHosts } = await connectToNodes(({ pathname }) => (pathname === "/v1/commit" ? 10_000 : 0));
  const message = new Uint8Array(500_000);
  const results = Promise.allSettled(Array.from({ length: 32 }, (_, index) => client.commit(`${index}`, [message])));
  await vi.advanceTimersByTimeAsync(31_000);
  expect(await results).toMatchObject(Array(32).fill({ status: "fulfilled" }));
  expect(getHosts("/v1/commit")).toHaveLength(32);
});

test("moves a large commit away from a silent node", async () => {
  let silentHost: string | undefined;
  const { client } = await connectToNodes(({ host, pathname }) => {
    if (pathname === "/v1/commit") silentHost ??= host;
    return host === silentHost ? Infinity : 0;
  });
  const onResult = vi.fn();
  void client.commit("large", [new Uint8Array(8 << 20)]).then(onResult, () => undefined);
  await vi.advanceTimersByTimeAsync(5100);
  expect(onResult).toHaveBeenCalled();
});

test("continues a watch at another node after its stream was silent", async () => {
  const { client, getHosts } = await connectToNodes(() => 0);
  const pages = client.watch("idle");
  const page = pages.next();
  await vi.advanceTimersByTimeAsync(25_100);
  expect(new Set(getHosts("/v1/read")).size).toBe(2);
  await Promise.all([pages.return(), page]);
});
