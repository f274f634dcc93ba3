import { once } from "node:events";
import { createServer as createHttp2Server } from "node:http2";
import { type AddressInfo, createServer, type Server, Socket } from "node:net";
import { expect, onTestFinished, test, vi } from "vitest";
import { Dispatcher } from "../src/dispatcher.js";
import { magic } from "../src/frames.js";
import { maxHash } from "../src/routing.js";
import { useCluster } from "./cluster.js";

const cluster = useCluster();

/** Returns the address of `server`, which runs until the end of the test. */
async function startServer(server: Server): Promise<string> {
  server.on("connection", (socket) => socket.on("error", () => undefined));
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void server.close());
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

const createResponder = (...bytes: number[]) => createServer((socket) => socket.resume().write(Buffer.from(bytes)));

test.each<[string, string, () => Server]>([
  ["serves only HTTP/2", "not a qcommit node", () => createHttp2Server()],
  ["closes the connection", "connection limit", () => createServer((socket) => socket.destroy())],
  ["announces a frame of 4 GiB", "a frame has 4294967295 bytes", () => createResponder(...magic, 255, 255, 255, 255)],
  ["sends an invalid message", "exceeds its message", () => createResponder(...magic, 2, 0, 0, 0, 0x0a, 9)],
])("names the cause if the endpoint %s", async (_, message, createEndpoint) => {
  const endpoints = [await startServer(createEndpoint())];
  await expect(cluster.connect({ endpoints, connectTimeoutMs: 1000 })).rejects.toMatchObject({
    code: "unavailable",
    message: expect.stringContaining(message) as string,
  });
});

test("names the TLS setting if a client with TLS reaches a node without it", async () => {
  await expect(cluster.connect({ tls: {}, connectTimeoutMs: 2000 })).rejects.toThrow("another TLS setting");
});

test("names a port that is out of range", async () => {
  await expect(cluster.connect({ endpoints: ["127.0.0.1:99999"], connectTimeoutMs: 200 })).rejects.toThrow("65536");
});

test("connects although most endpoints are silent", async () => {
  const silentEndpoints = await Promise.all(Array.from({ length: 9 }, () => startServer(createResponder())));
  const endpoints = [...silentEndpoints, ...cluster.endpoints.slice(0, 1)];
  const clients = await Promise.all([1, 2, 3].map(() => cluster.connect({ endpoints, connectTimeoutMs: 2 ** 40 })));
  for (const client of clients) await client.commit("silent", ["a"]);
  expect((await cluster.client.stat("silent")).nextIndex).toBe(3);
  await expect(cluster.connect({ endpoints: silentEndpoints, connectTimeoutMs: 200 })).rejects.toThrow("no response");
});

test("opens no further connection for a stat or a tail read", async () => {
  const client = await cluster.connect();
  await client.commit("shared", ["a"]);
  const connectSpy = vi.spyOn(Socket.prototype, "connect");
  onTestFinished(() => connectSpy.mockRestore());
  await client.stat("shared");
  await client.read("shared", { lastCount: 10 });
  expect(connectSpy).not.toHaveBeenCalled();
  await client.read("shared");
  expect(connectSpy).toHaveBeenCalled();
});

test("counts a handshake that fails after its call has timed out", async () => {
  const server = createResponder();
  const accepted = once(server, "connection") as Promise<[Socket]>;
  const addresses = [await startServer(server)];
  const dispatcher = new Dispatcher({ endpoints: addresses });
  onTestFinished(() => dispatcher.close());
  dispatcher.routes.applyRoutes([
    { firstHash: 0n, lastHash: maxHash, addresses, leaderAddress: "", isSenderLeading: false, fallbackAddresses: [] },
  ]);
  const status = dispatcher.execute({ stat: { sessionId: "s" } }, { hash: 0n }, { timeoutMs: 30 });
  await expect(status).rejects.toThrow("timed out");
  (await accepted)[0].destroy();
  await expect.poll(() => dispatcher.routes.findPartition(0n).failureCount, { timeout: 20_000 }).toBeGreaterThan(0);
});
