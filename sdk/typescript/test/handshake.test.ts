import dns from "node:dns";
import { once } from "node:events";
import { createServer as createHttp2Server } from "node:http2";
import { type AddressInfo, createServer, type Server, Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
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

/** Returns a dispatcher whose only route has a name for the leader, which `lookup` resolves. */
async function createNamedDispatcher(lookup: () => Promise<string[]>) {
  const port = Number((await cluster.findLeader()).grpc_address.split(":")[1]);
  const lookupAll = async () => (await lookup()).map((address) => ({ address, family: 4 }));
  const spy = vi.spyOn(dns.promises, "lookup").mockImplementation(lookupAll as never);
  const addresses = [`node.invalid:${port}`];
  const dispatcher = new Dispatcher({ endpoints: addresses });
  onTestFinished(() => {
    dispatcher.close();
    spy.mockRestore();
  });
  dispatcher.routes.applyRoutes([
    { firstHash: 0n, lastHash: maxHash, addresses, leaderAddress: "", isSenderLeading: false, fallbackAddresses: [] },
  ]);
  const operation = {
    listPartition: { firstHash: 0n, prefix: "", afterSessionId: "", limit: 1, acceptsShortPage: true },
  };
  return { port, sendRequest: () => dispatcher.execute(operation, { hash: 0n }, {}) };
}

test("uses a name whose lookup takes longer than a handshake may", async () => {
  const { sendRequest } = await createNamedDispatcher(() => sleep(3300, ["127.0.0.1"]));
  expect(await sendRequest()).toHaveProperty("listPartition");
});

test("tries each IP address of a name, and resolves it again after a failure", async () => {
  const lookup = vi
    .fn<() => Promise<string[]>>()
    .mockRejectedValueOnce(new Error("EAI_AGAIN"))
    .mockResolvedValueOnce(["127.0.0.3"])
    .mockResolvedValue(["127.0.0.2", "127.0.0.3", "127.0.0.1"]);
  const { port, sendRequest } = await createNamedDispatcher(lookup);
  const servers = { "127.0.0.2": createResponder(), "127.0.0.3": createServer((socket) => socket.destroy()) };
  for (const [ipAddress, server] of Object.entries(servers)) {
    await once(server.listen(port, ipAddress), "listening");
    onTestFinished(() => void server.close());
  }
  expect(await sendRequest()).toHaveProperty("listPartition");
});
