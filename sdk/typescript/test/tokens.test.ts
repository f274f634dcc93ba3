import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import { ConnectionPool } from "../src/connection-pool.js";
import type { Dialer } from "../src/dialer.js";
import { PermissionDeniedError, QcommitClient, UnauthenticatedError, VersionConflictError } from "../src/index.js";
import { RouteLoader } from "../src/route-loader.js";
import { maxHash, Partition, type RoutingTable } from "../src/routing.js";
import { TestCluster } from "./cluster.js";
import { useSecuredCluster } from "./secured-cluster.js";

const cluster = new TestCluster();
const options = useSecuredCluster(cluster);

async function connectAdmin(): Promise<QcommitClient> {
  const token = await readFile(join(cluster.directory, "credentials/admin.token"), "utf8");
  const client = await QcommitClient.connect({ ...options, token, connectTimeoutMs: 30_000 });
  onTestFinished(() => client.close());
  return client;
}

test("issues, lists and revokes a token, which ends its watch", async () => {
  const admin = await connectAdmin();
  const { token, expiryTime } = await admin.issueToken("a", "read-write", { prefix: "a/", ttlMs: 3_600_000 });
  expect(expiryTime?.getTime()).toBeGreaterThan(Date.now());
  expect(await admin.listTokens()).toContainEqual({ name: "a", role: "read-write", prefix: "a/", expiryTime });
  await expect(admin.issueToken("a", "admin")).rejects.toBeInstanceOf(VersionConflictError);
  const view = admin.withToken(token);
  await view.commit("a/1", ["first"]);
  const pages = view.watch("a/1");
  await pages.next();
  expect([await admin.revokeToken("a"), await admin.revokeToken("a")]).toEqual([true, false]);
  await admin.commit("a/1", ["second"]);
  await expect(pages.next()).rejects.toBeInstanceOf(UnauthenticatedError);
});

test("gives no call of a view the rights of its client", async () => {
  const admin = await connectAdmin();
  const view = admin.withToken((await admin.issueToken("b", "read-write", { prefix: "b/" })).token);
  for (const call of [
    () => view.commit("other/1", []),
    () => view.acquireWriter("other/1"),
    () => view.delete("other/1"),
    () => view.deletePrefix("other/"),
    () => view.read("other/1"),
    () => view.stat("other/1"),
    () => view.list({ prefix: "other/" }),
    () => view.watch("other/1").next(),
    () => view.watchPrefix("other/").next(),
    () => view.getUsage("other/"),
    () => view.listTokens(),
  ]) {
    await expect(call()).rejects.toBeInstanceOf(PermissionDeniedError);
  }
  view.close();
  const results = await Promise.all([0, 1, 2].map(() => view.commit("b/1", ["m"])));
  expect(results.map(({ firstIndex }) => firstIndex)).toEqual([0, 1, 2]);
  expect(() => admin.withToken(" ")).toThrow("token is empty");
  admin.close();
  await expect(view.stat("b/1")).rejects.toThrow("closed");
});

test("sends a view's token over fetch, and ends the view with its client", async () => {
  const fetch = vi.fn<(url: string, init: RequestInit) => Promise<Response>>(() =>
    Promise.resolve(new Response(new Uint8Array(), { headers: { "Content-Type": "application/protobuf" } })),
  );
  const client = await QcommitClient.connect({ endpoints: ["http://127.0.0.1:1"], token: "worker", fetch });
  const view = client.withToken("tenant");
  await view.delete("a");
  await client.delete("a");
  expect(fetch.mock.calls.slice(1).map(([, { headers }]) => headers)).toMatchObject([
    { Authorization: "Bearer tenant" },
    { Authorization: "Bearer worker" },
  ]);
  client.close();
  await expect(view.delete("a")).rejects.toThrow("closed");
});

test("sends the first call of a view after the upgrade is finalized", async () => {
  // eslint-disable-next-line @typescript-eslint/unbound-method -- The mock passes `this`.
  const { loadRoutes } = ConnectionPool.prototype;
  const spy = vi.spyOn(ConnectionPool.prototype, "loadRoutes");
  onTestFinished(() => spy.mockRestore());
  spy.mockImplementation(async function (this: ConnectionPool, ...parameters) {
    const result = await loadRoutes.apply(this, parameters);
    return Array.isArray(result) ? result : { ...result, acceptsRequestTokens: false };
  });
  const admin = await connectAdmin();
  const view = admin.withToken((await admin.issueToken("c", "read-write")).token);
  await expect(view.commit("c/1", ["refused"])).rejects.toThrow("finalized");
  spy.mockRestore();
  expect((await view.commit("c/1", ["first"])).firstIndex).toBe(0);
});

test("keeps accepting request tokens after an outdated map, until a restore", async () => {
  const routes = [{ firstHash: 0n, lastHash: maxHash, addresses: ["node"] }];
  let map = { routes, clusterId: 1n, originId: 1n, acceptsRequestTokens: true };
  const loader = new RouteLoader(
    { partitions: [], applyRoutes: vi.fn(), forgetLeaders: vi.fn() } as unknown as RoutingTable,
    { loadRoutes: () => Promise.resolve(map), removeConnections: () => [] } as unknown as ConnectionPool,
    { clusterId: 0n } as unknown as Dialer,
    ["node"],
  );
  await loader.refreshRoutes(0);
  map = { ...map, acceptsRequestTokens: false };
  await loader.refreshRoutes(0);
  expect(loader.acceptsRequestTokens).toBe(true);
  map = { ...map, clusterId: 2n };
  await loader.refreshRoutes(0);
  expect(loader.acceptsRequestTokens).toBe(false);
});

test("bounds the tokens with one write each by one window, in which none has a second write", () => {
  const partition = new Partition(0n, maxHash, [], "node");
  for (const token of ["refused", "a"]) partition.getCredits(token).addWrite(token);
  const shared = partition.getCredits("new");
  shared.addResponse({ id: 1, withholdsCredit: true });
  shared.removeWrite("refused");
  expect(shared.isOpen).toBe(true);
  partition.getCredits("b").addWrite("b");
  expect(["new", "a", undefined].map((token) => partition.getCredits(token).isOpen)).toEqual([false, true, true]);
});
