import { join } from "node:path";
import { beforeAll, describe, expect, onTestFinished, test } from "vitest";
import { type ClientOptions, QcommitClient } from "../src/index.js";
import { decodeMessages, runFile, TestCluster, useCluster } from "./cluster.js";
import { useSecuredCluster } from "./secured-cluster.js";

const cluster = useCluster();
const securedCluster = new TestCluster();
const securedOptions = useSecuredCluster(securedCluster);
const concurrentProcessCount = 4;
const processCount = Number(process.env.QCOMMIT_TEST_PROCESS_COUNT ?? 12);

beforeAll(async () => {
  await runFile("npm", ["run", "build"], { cwd: join(import.meta.dirname, "..") });
});

/** Returns the output of process-worker.js, and fails unless the process exits by itself. */
async function runJob({ tls, ...options }: ClientOptions, job: object, variables = {}): Promise<string> {
  const jsonOptions = { ...options, connectTimeoutMs: 20_000, tls: tls && { ca: String(tls.ca) } };
  const env = { ...process.env, ...variables, QCOMMIT_TEST_JOB: JSON.stringify({ ...job, options: jsonOptions }) };
  const scriptPath = join(import.meta.dirname, "process-worker.js");
  const { stdout, stderr } = await runFile(process.execPath, [scriptPath], { env, timeout: 25_000 });
  expect(stderr).toBe("");
  return stdout;
}

describe.each<[string, () => ClientOptions]>([
  ["without TLS", () => ({ endpoints: cluster.endpoints })],
  ["with TLS and a token", () => securedOptions],
])("%s", (_, getOptions) => {
  async function readMessages(sessionId: string): Promise<string[]> {
    const client = await QcommitClient.connect(getOptions());
    onTestFinished(() => client.close());
    return decodeMessages(await client.readAll(sessionId));
  }

  test.each(["threads", "cluster"])("commits in mode %s, and exits without close", async (mode) => {
    await runJob(getOptions(), { mode, sessionId: `tenant/${mode}`, childCount: 3 });
    expect(await readMessages(`tenant/${mode}`)).toEqual([mode, mode, mode, mode]);
  });

  test("commits once from each short-lived process", { timeout: processCount * 10_000 }, async () => {
    let startedCount = 0;
    const runProcesses = async () => {
      while (startedCount++ < processCount) await runJob(getOptions(), { mode: "process", sessionId: "tenant/short" });
    };
    await Promise.all(Array.from({ length: concurrentProcessCount }, runProcesses));
    expect(await readMessages("tenant/short")).toHaveLength(processCount);
  });

  test("keeps the process alive only while a watch waits", async () => {
    expect(await runJob(getOptions(), { mode: "watch", sessionId: "tenant/watch" })).toBe("pushed\n");
  });

  test("keeps the process alive during a long poll", async () => {
    expect(await runJob(getOptions(), { mode: "poll", sessionId: "tenant/poll" })).toBe("poll\n");
  });
});

test("watches over HTTPS with a token, and exits without close", async () => {
  const options = {
    endpoints: securedCluster.urls.map((url) => url.replace("http", "https")),
    token: securedOptions.token,
  };
  const job = { mode: "watch", sessionId: "tenant/https" };
  const variables = { NODE_EXTRA_CA_CERTS: join(securedCluster.directory, "credentials/ca.crt") };
  expect(await runJob(options, job, variables)).toBe("pushed\n");
  await expect(runJob(options, { ...job, sessionId: "other" }, variables)).rejects.toThrow("PermissionDeniedError");
  await expect(runJob({ ...options, token: "wrong" }, job, variables)).rejects.toThrow("UnauthenticatedError");
});

test("exits although a node does not read an abandoned commit", async () => {
  const pausedProcessIds = cluster.nodes.map(({ pid }) => pid);
  onTestFinished(() => pausedProcessIds.forEach((processId) => process.kill(processId, "SIGCONT")));
  const job = { mode: "blocked", sessionId: "blocked", pausedProcessIds };
  expect(await runJob({ endpoints: cluster.endpoints }, job)).toBe("outcome_unknown\n");
});
