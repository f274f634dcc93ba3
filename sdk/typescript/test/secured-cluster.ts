import { mkdtemp, readFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll } from "vitest";
import type { ClientOptions } from "../src/index.js";
import { binaryPath, runFile, TestCluster } from "./cluster.js";

/** Runs three nodes with TLS during the current suite. The result then has a token for the prefix "tenant/". */
export function useSecuredCluster(cluster = new TestCluster()): ClientOptions {
  const options: ClientOptions = { endpoints: [] };

  beforeAll(async () => {
    cluster.directory = await mkdtemp(join(tmpdir(), "qcommit-typescript-"));
    const runCommand = (command: string) => runFile(binaryPath, command.split(" "), { cwd: cluster.directory });
    await runCommand("credentials --credentials-dir credentials");
    const { stdout: token } = await runCommand(
      "credentials add-token tenant --credentials-dir credentials --role read-write --prefix tenant/",
    );
    cluster.clientOptions = { token, tls: { ca: await readFile(join(cluster.directory, "credentials/ca.crt")) } };
    await cluster.start([], ["--secure"]);
    Object.assign(options, cluster.clientOptions, { endpoints: cluster.endpoints });
  });
  afterAll(() => cluster.stop());

  return options;
}
