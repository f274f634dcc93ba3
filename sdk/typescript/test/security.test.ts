import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { type AddressInfo, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { type ClientOptions, PermissionDeniedError, QcommitClient, UnauthenticatedError } from "../src/index.js";
import { binaryPath, runFile, stopProcess } from "./cluster.js";

const children: ChildProcess[] = [];
let directory: string;
let options: ClientOptions;

async function findFreeAddress(): Promise<string> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return `127.0.0.1:${port}`;
}

beforeAll(async () => {
  directory = await mkdtemp(join(tmpdir(), "qcommit-typescript-"));
  const runCommand = (command: string) => runFile(binaryPath, command.split(" "), { cwd: directory });
  const startCommand = (command: string) =>
    children.push(spawn(binaryPath, command.split(" "), { cwd: directory, stdio: "ignore" }));
  await runCommand("credentials --credentials-dir credentials");
  const { stdout: token } = await runCommand(
    "credentials add-token tenant --credentials-dir credentials --role read-write --prefix tenant/",
  );
  const storeAddress = await findFreeAddress();
  startCommand(`fakestore --listen ${storeAddress}`);
  const endpoints: string[] = [];
  for (const name of ["node-0", "node-1", "node-2"]) {
    const address = await findFreeAddress();
    endpoints.push(address);
    startCommand(
      `node --allow-tmpfs --credentials-dir credentials --data-dir ${name} --listen ${address} --http-listen ${await findFreeAddress()} ` +
        `--store s3://qcommit/secured?endpoint=http://${storeAddress}`,
    );
  }
  const initCommand = `init --endpoints ${endpoints.join(",")} --tls-ca credentials/ca.crt --token-file credentials/admin.token`;
  await vi.waitFor(() => runCommand(initCommand), { timeout: 60_000, interval: 200 });
  options = { endpoints, token, tls: { ca: await readFile(join(directory, "credentials/ca.crt")) } };
});

afterAll(async () => {
  for (const child of children.toReversed()) await stopProcess(child);
  await rm(directory, { recursive: true, force: true });
});

test("serves a token's prefix over TLS and refuses other sessions", async () => {
  const client = await QcommitClient.connect({ ...options, connectTimeoutMs: 30_000 });
  onTestFinished(() => client.close());
  await expect(client.commit("other/chat", ["a"])).rejects.toBeInstanceOf(PermissionDeniedError);
  await client.commit("tenant/chat", ["a"]);
  expect((await client.list({ prefix: "tenant/" })).sessions).toMatchObject([{ sessionId: "tenant/chat" }]);
  await expect(client.list()).rejects.toBeInstanceOf(PermissionDeniedError);
});

test("fails to connect without the token or the certificate authority", async () => {
  await expect(QcommitClient.connect({ ...options, token: undefined })).rejects.toBeInstanceOf(UnauthenticatedError);
  await expect(QcommitClient.connect({ ...options, tls: {}, connectTimeoutMs: 2000 })).rejects.toThrow("certificate");
});

test("refuses a certificate that does not name the endpoint's IP address", async () => {
  const { port } = new URL(`tcp://${options.endpoints[0] ?? ""}`);
  const endpoints = [`[::ffff:127.0.0.1]:${port}`];
  await expect(QcommitClient.connect({ ...options, endpoints, connectTimeoutMs: 2000 })).rejects.toThrow("certificate");
});
