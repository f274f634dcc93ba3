// When the transport over fetch repeats a request, with a scripted node and a fake clock.
import { beforeEach, expect, onTestFinished, test, vi } from "vitest";
import { type ClientOptions, QcommitClient } from "../src/index.js";
import * as pb from "./generated/qcommit/v1/sessions.js";

beforeEach(() => {
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout", "performance"] });
  return () => void vi.useRealTimers();
});

const createResponse = (body: Uint8Array | null, status = 200) =>
  new Response(body, { status, headers: { "Content-Type": "application/protobuf" } });
function createRefusal(code: pb.ErrorCode): Response {
  const error = { ...pb.Error.decode(new Uint8Array()), code, retryAfterMs: 100 };
  return createResponse(pb.Error.encode(error).finish(), 503);
}
const createEndedStream = (text: string) => new Response(text, { headers: { "Content-Type": "text/event-stream" } });

/** `respond` gets the number of the request, from 1 and without pings. */
async function connectToNode(respond: (requestNumber: number) => Response, options: Partial<ClientOptions> = {}) {
  let requestCount = 0;
  const client = await QcommitClient.connect({
    endpoints: ["http://node.test"],
    timeoutMs: 8000,
    fetch: async (url) => {
      if (url.endsWith("/ping")) return createResponse(null);
      await new Promise((resolve) => setTimeout(resolve, 1));
      return respond(++requestCount);
    },
    ...options,
  });
  onTestFinished(() => client.close());
  return { client, getRequestCount: () => requestCount };
}

/** Returns the result or the error that `call` has after `delayMs`, if any. */
async function getOutcomeAfter(delayMs: number, call: Promise<unknown>): Promise<unknown> {
  let outcome: unknown;
  void call.catch((error: unknown) => error).then((value) => (outcome = value));
  await vi.advanceTimersByTimeAsync(delayMs);
  return outcome;
}

test.each([
  ["buffer_full at once with failOnBufferFull", pb.ErrorCode.ERROR_CODE_BUFFER_FULL, 50],
  ["an overload after half of the timeout", pb.ErrorCode.ERROR_CODE_UNAVAILABLE, 4050],
])("reports %s, and allows for a repeated request", async (_, code, delayMs) => {
  const { client } = await connectToNode(() => createRefusal(code), { failOnBufferFull: true });
  expect(await getOutcomeAfter(delayMs, client.commit("full", ["a"]))).toMatchObject({ code: "outcome_unknown" });
});

test("retries buffer_full after a lost response, also with failOnBufferFull", async () => {
  const respond = (requestNumber: number) => {
    if (requestNumber === 1) throw new TypeError("Failed to fetch");
    return requestNumber < 5 ? createRefusal(pb.ErrorCode.ERROR_CODE_BUFFER_FULL) : createResponse(null);
  };
  const { client } = await connectToNode(respond, { failOnBufferFull: true });
  expect(await getOutcomeAfter(4000, client.commit("full", ["a"]))).toMatchObject({ version: 0 });
});

test("fails a watch within its timeout once the cluster is unreachable", async () => {
  const { client } = await connectToNode((requestNumber) => {
    if (requestNumber === 1) return createResponse(null);
    throw new TypeError("Failed to fetch");
  });
  expect(await getOutcomeAfter(8050, client.watch("chat").next())).toMatchObject({ code: "unavailable" });
});

test("backs off if each event stream of a prefix ends without a change", async () => {
  const { client, getRequestCount } = await connectToNode(() => createEndedStream("data: \n\n"));
  const controller = new AbortController();
  const consumePages = async () => {
    for await (const page of client.watchPrefix("tenant/", { signal: controller.signal }))
      expect(page.changes).toEqual([]);
  };
  const watch = consumePages();
  expect(await getOutcomeAfter(5000, watch)).toBeUndefined();
  expect(getRequestCount()).toBeGreaterThan(4);
  expect(getRequestCount()).toBeLessThan(15);
  controller.abort();
  expect(await getOutcomeAfter(5, watch)).toMatchObject({ code: "unavailable" });
});
