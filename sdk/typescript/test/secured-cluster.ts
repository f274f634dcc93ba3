import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { type AddressInfo, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll, vi } from "vitest";
import type { ClientOptions } from "../src/index.js";
import { binaryPath, runFile, stopProcess } from "./cluster.js";

async function findFreeAddress(): Promise<string> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return `127.0.0.1:${port}`;
}

/** Runs three nodes with TLS during the current suite. The result then has a token for the prefix "tenant/". */
export function useSecuredCluster(): ClientOptions {
  const children: ChildProcess[] = [];
  let directory: string;
  const options: ClientOptions = { endpoints: [] };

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
        `node --allow-tmpfs --credentials-dir credentials --data-dir ${name} ` +
          `--listen ${address} --http-listen ${await findFreeAddress()} ` +
          `--store s3://qcommit/secured?endpoint=http://${storeAddress}`,
      );
    }
    const credentialFlags = "--tls-ca credentials/ca.crt --token-file credentials/admin.token";
    const initCommand = `init --endpoints ${endpoints.join(",")} ${credentialFlags}`;
    await vi.waitFor(() => runCommand(initCommand), { timeout: 60_000, interval: 200 });
    Object.assign(options, { endpoints, token, tls: { ca: await readFile(join(directory, "credentials/ca.crt")) } });
  });

  afterAll(async () => {
    for (const child of children.toReversed()) await stopProcess(child);
    await rm(directory, { recursive: true, force: true });
  });

  return options;
}
