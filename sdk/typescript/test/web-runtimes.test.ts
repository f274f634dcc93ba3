// Runs the built package in workerd and in Chromium, and the common clients of event streams behind nginx.
import { writeFile } from "node:fs/promises";
import { createRequire } from "node:module";
import { join } from "node:path";
import { afterAll, beforeAll, describe, expect, test, vi } from "vitest";
import { decodeMessages, TestCluster } from "./cluster.js";
import * as web from "./web.js";

const cluster = new TestCluster();
const pageServer = web.createPageServer();
const nginxPath = web.findExecutable("nginx");
/** Unlike a page of localhost, its pages are not a secure context. */
let allowedOrigin = "";

beforeAll(async () => {
  allowedOrigin = `http://allowed.test:${await web.listen(pageServer)}`;
  await Promise.all([web.buildPackage(), cluster.start(["--allowed-origins", allowedOrigin])]);
});

afterAll(async () => {
  pageServer.close();
  await cluster.stop();
});

const expectedScenarioResult = {
  messages: ["é😀", 0, true],
  errors: [true, true, "unavailable"],
  pages: ["", "a", "b", "c", "abc true true"],
  status: ['{"n": 12345678901234567890}', true, true, 1],
  withoutUrl: "invalid_argument",
};

describe("in workerd", () => {
  /** Returns a function that sends a request to the Worker. That can reach only the loopback address. */
  async function startWorker(fileName: string, compatibilityFlag = "no_nodejs_compat", date = "2026-04-01") {
    const [port, configPath] = [await web.findFreePort(), join(cluster.directory, "workerd.capnp")];
    await writeFile(join(cluster.directory, "worker.js"), await web.bundleModule(fileName, "workerd"));
    const config = `using Workerd = import "/workerd/workerd.capnp";
      const config :Workerd.Config = (
        services = [
          (name = "internet", network = (allow = ["127.0.0.1/32"])),
          (name = "main", worker = (
            modules = [(name = "worker.js", esModule = embed "worker.js")],
            compatibilityDate = "${date}", compatibilityFlags = ["${compatibilityFlag}"]))],
        sockets = [(name = "http", address = "127.0.0.1:${port}", http = (), service = "main")]);`;
    await writeFile(configPath, config);
    const workerdPath = (createRequire(import.meta.url)("workerd") as { default: string }).default;
    await web.startServerProcess(workerdPath, ["serve", configPath], port);
    return async (request: object, signal?: AbortSignal) => {
      const body = JSON.stringify({ endpoints: cluster.urls, ...request });
      const response = await fetch(`http://127.0.0.1:${port}`, { method: "POST", body, signal });
      expect(response.status).toBe(200);
      return response.json();
    };
  }

  test("the client works without Node.js compatibility", async () => {
    const sendRequest = await startWorker("client-worker.js");
    expect(await sendRequest({})).toEqual(expectedScenarioResult);
  });

  test("the client works where fetch refuses the option cache", async () => {
    const sendRequest = await startWorker("client-worker.js", "cache_option_disabled", "2024-01-01");
    expect(await sendRequest({})).toEqual(expectedScenarioResult);
  });

  test("requests share a client, also after one has been canceled", async () => {
    const sendRequest = await startWorker("client-worker.js");
    await sendRequest({ message: "first" });
    await cluster.pauseNodes(cluster.nodes, async () => {
      expect(await sendRequest({ message: "late", timeoutMs: 200 })).toEqual({ code: "outcome_unknown" });
      await expect(sendRequest({ message: "late", timeoutMs: 2000 }, AbortSignal.timeout(200))).rejects.toThrow();
    });
    const messages = Array.from({ length: 30 }, (_, index) => String(index));
    const results = await Promise.all(messages.map((message) => sendRequest({ message })));
    const stored = decodeMessages(await cluster.client.readAll("shared"));
    expect(results.map((result) => stored[(result as { firstIndex: number }).firstIndex])).toEqual(messages);
    expect(stored.filter((message) => message !== "late")).toHaveLength(31);
  });

  test.each(["append", "load"])(
    "adapters share a client, also after a request has ended before its %s",
    async (last) => {
      const sendRequest = await startWorker("shared-adapter-worker.js", "nodejs_compat");
      const appendMessage = (message: string) => async () => {
        const expected = expect.arrayContaining([message]) as unknown;
        expect(await sendRequest({ sessionId: last, message })).toEqual([expected, expected]);
      };
      await vi.waitFor(appendMessage("first"), { timeout: 25_000 });
      await sendRequest({ sessionId: last, message: "abandoned", abandonedCall: last });
      // The client holds the next write until the timeout of the abandoned one.
      await vi.waitFor(appendMessage("second"), { timeout: 25_000 });
    },
  );

  test("each adapter continues its history", async () => {
    const sendRequest = await startWorker("adapter-worker.js", "nodejs_compat");
    await sendRequest({ message: "first" });
    expect(await sendRequest({ message: "second" })).toEqual({
      finalOutput: "3 items",
      texts: ["first", "second"].flatMap((text) => [text, text.repeat(1000)]),
      entries: [{ type: "first" }, { type: "second" }],
    });
  });
});

describe.skipIf(!web.chromiumPath)("in Chromium", () => {
  const runScenario = async (origin: string, prefix: string) => {
    const { page } = await web.openPage(origin, "client-scenario.js");
    return page.evaluate(`module.runClientScenario(${JSON.stringify(cluster.urls)}, "${prefix}")`);
  };

  test("the client works in a page of an allowed origin", async () => {
    expect(await runScenario(allowedOrigin, "chromium/")).toEqual(expectedScenarioResult);
  });

  test("a page has no watch request while it is hidden, and continues its watches when it is shown", async () => {
    await cluster.client.commit("hidden/1", ["a"]);
    const { page, errors } = await web.openPage(allowedOrigin, "watching-page.js");
    // If an event stream starts late, a long poll of 20 s precedes the next one.
    const expectState = (expected: object) =>
      vi.waitFor(async () => expect(await page.evaluate("module.getState()")).toEqual(expected), { timeout: 45_000 });
    await page.evaluate(`module.startWatches(${JSON.stringify(cluster.urls)}, "hidden/1")`);
    await expectState({ messages: ["a"], changeCount: 1, streamCount: 2, otherCount: 0 });
    await page.evaluate(`dispatchEvent(new PageTransitionEvent("pagehide", { persisted: true }))`);
    await cluster.client.commit("hidden/1", ["b"]);
    await expectState({ messages: ["a"], changeCount: 1, streamCount: 0, otherCount: 0 });
    await page.evaluate(`dispatchEvent(new PageTransitionEvent("pageshow", { persisted: true }))`);
    await expectState({ messages: ["a", "b"], changeCount: 2, streamCount: 2, otherCount: 0 });
    expect(errors).toEqual([]);
  });

  test("a page of another origin cannot connect", async () => {
    await expect(runScenario(allowedOrigin.replace("allowed", "other"), "other/")).rejects.toThrow("--allowed-origins");
  });

  /** nginx has its default settings, with which it buffers responses and speaks HTTP/1.0 to the node. */
  async function startNginx(upstreamPort: number): Promise<number> {
    const [port, configPath] = [await web.findFreePort(), join(cluster.directory, "nginx.conf")];
    const paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((name) => `${name}_temp_path .;`);
    const config = `daemon off; master_process off; pid nginx.pid; events {} http {
      access_log off; ${paths.join(" ")} gzip on; gzip_types *;
      server { listen 127.0.0.1:${port}; location /qcommit/ { proxy_pass http://127.0.0.1:${upstreamPort}/; } } }`;
    await writeFile(configPath, config);
    await web.startServerProcess(
      nginxPath as string,
      ["-p", cluster.directory, "-c", configPath, "-e", "stderr"],
      port,
    );
    return port;
  }

  test.for(["directly", "through nginx"])("common libraries resume an event stream %s", async (route, { skip }) => {
    skip(route !== "directly" && !nginxPath);
    const proxy = await web.startTcpProxy(cluster.nodes[0]?.http_address ?? "");
    const address = route === "directly" ? proxy.port : `${await startNginx(proxy.port)}/qcommit`;
    const { page, errors } = await web.openPage(allowedOrigin, "event-clients.js");
    const url = `http://127.0.0.1:${address}/v1/watch?session_id=${encodeURIComponent(route)}`;
    await page.evaluate(`window.received = module.openEventStreams("${url}")`);
    const expected: string[] = [];
    const commitAndWait = async (...messages: string[]) => {
      expected.push(...messages);
      await cluster.client.commit(
        route,
        messages.map((message) => JSON.stringify(message)),
      );
      const received = { native: expected, eventsource: expected, polyfill: expected, "fetch-event-source": expected };
      await vi.waitFor(async () => expect(await page.evaluate("received")).toEqual(received), { timeout: 20_000 });
    };
    await commitAndWait("first");
    await commitAndWait("é😀\u2028\n\nid: 1\n\n".repeat(10_000), "second");
    proxy.resetConnections();
    await commitAndWait("after a lost connection");
    expect(errors).toEqual([]);
  });
});
