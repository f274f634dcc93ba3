import { once } from "node:events";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { expect, onTestFinished, test, vi } from "vitest";
import { frameHeaderSize, FrameReader, magic } from "../src/frames.js";
import { type ClientOptions, QcommitClient } from "../src/index.js";
import * as pb from "./generated/qcommit/v1/sessions.js";

const { ERROR_CODE_BUFFER_FULL, ERROR_CODE_UNAVAILABLE } = pb.ErrorCode;

/** The leader of every session. It refuses each request with `refusalCode` while that is set. */
class MockNode {
  requestCount = 0;
  address = "";

  constructor(public refusalCode: pb.ErrorCode | undefined) {}

  async connect(options: Partial<ClientOptions> = {}): Promise<QcommitClient> {
    const server = createServer((socket) => this.#serveConnection(socket));
    await once(server.listen(0, "127.0.0.1"), "listening");
    this.address = `127.0.0.1:${(server.address() as AddressInfo).port}`;
    const client = await QcommitClient.connect({ endpoints: [this.address], ...options });
    onTestFinished(() => {
      client.close();
      server.close();
    });
    return client;
  }

  #serveConnection(socket: Socket): void {
    const route = { firstHash: 0n, lastHash: 2n ** 64n - 1n, addresses: [this.address], leaderAddress: this.address };
    let frameCount = 0;
    const reader = new FrameReader((message) => {
      const requests = frameCount++ === 0 ? [] : pb.RequestBatch.decode(message).requests;
      const responses = requests.map(({ id }) => this.#createResponse(id));
      const batch = pb.ResponseBatch.encode({
        responses,
        replicaAcks: [],
        error: undefined,
        routes: { routes: [route], hasGateways: false },
      }).finish();
      const frame = Buffer.concat([Buffer.alloc(frameHeaderSize), batch]);
      frame.writeUInt32LE(batch.length);
      socket.write(frame);
    });
    socket.on("data", (chunk) => reader.addChunk(chunk)).on("error", () => undefined);
    socket.write(magic);
  }

  #createResponse(id: bigint): pb.Response {
    this.requestCount++;
    if (!this.refusalCode) return { id, commit: pb.CommitResponse.decode(Buffer.alloc(0)) } as pb.Response;
    const error = { ...pb.Error.decode(Buffer.alloc(0)), code: this.refusalCode, message: "refused", retryAfterMs: 1 };
    return { id, error } as pb.Response;
  }
}

function startCommits(client: QcommitClient, count: number) {
  return Array.from({ length: count }, () => client.commit(String(Math.random()), ["a"]));
}

test.each([
  ["buffer_full", ERROR_CODE_BUFFER_FULL],
  ["unavailable", ERROR_CODE_UNAVAILABLE],
])("adds at most a fifth to the requests during %s", async (code, refusalCode) => {
  const node = new MockNode(refusalCode);
  const client = await node.connect({ timeoutMs: 2000 });
  const results = await Promise.allSettled(startCommits(client, 1000));
  for (const result of results) expect(result).toMatchObject({ reason: { code } });
  expect(node.requestCount).toBeGreaterThan(1000);
  expect(node.requestCount).toBeLessThanOrEqual(1200);
});

test("completes the waiting calls after the refusals end", async () => {
  const node = new MockNode(ERROR_CODE_BUFFER_FULL);
  const commits = startCommits(await node.connect(), 1000);
  await vi.waitUntil(() => node.requestCount > 1010, { timeout: 20_000 });
  node.refusalCode = undefined;
  expect(await Promise.all(commits)).toHaveLength(1000);
});

test.each([
  { refusalCode: ERROR_CODE_UNAVAILABLE, waitOnOverload: false, isShed: true },
  { refusalCode: ERROR_CODE_UNAVAILABLE, waitOnOverload: true, isShed: false },
  { refusalCode: ERROR_CODE_BUFFER_FULL, waitOnOverload: false, isShed: false },
])("sheds an open-loop load only for overload: %j", async ({ refusalCode, waitOnOverload, isShed }) => {
  const node = new MockNode(refusalCode);
  const client = await node.connect({ waitOnOverload, timeoutMs: 600_000 });
  const errors = new Set<string>();
  const commits: Promise<unknown>[] = [];
  while (isShed ? errors.size === 0 : commits.length < 1000) {
    for (const commit of startCommits(client, 5))
      commits.push(commit.catch((error: unknown) => errors.add(String(error))));
    await sleep(10);
  }
  node.refusalCode = undefined;
  await Promise.all(commits);
  expect([...errors]).toEqual(isShed ? ["UnavailableError: refused"] : []);
});
