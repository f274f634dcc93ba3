import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { afterAll, beforeAll, vi } from "vitest";
import { ConnectionPool } from "../src/connection-pool.js";
import { Dialer } from "../src/dialer.js";
import { type ClientOptions, type Page, QcommitClient } from "../src/index.js";
import { createFailure } from "../src/wire.js";

export const binaryPath = process.env.QCOMMIT_BINARY ?? join(import.meta.dirname, "../../../bin/qcommit");
/** vitest.config.ts runs the tests of some files once more with this transport. */
export const isOverFetch = process.env.QCOMMIT_TEST_TRANSPORT === "fetch";
export const runFile = promisify(execFile);

export const decodeMessages = ({ messages }: Page) => messages.map(String);

interface ClusterNode {
  grpc_address: string;
  http_address: string;
  pid: number;
}

export async function stopProcess(child: ChildProcess): Promise<void> {
  if (child.kill()) await once(child, "exit");
}

/** A `qcommit dev` cluster of three node processes, with a client. */
export class TestCluster {
  nodes: ClusterNode[] = [];
  client!: QcommitClient;
  directory = "";
  storeUrl = "";
  clientOptions: Partial<ClientOptions> = {};
  #process: ChildProcess | undefined;
  readonly #clients: QcommitClient[] = [];

  get endpoints(): string[] {
    return this.nodes.map((node) => node.grpc_address);
  }

  get urls(): string[] {
    return this.nodes.map((node) => `http://${node.http_address}`);
  }

  async start(nodeFlags: string[] = [], devFlags: string[] = []): Promise<void> {
    this.directory ||= await mkdtemp(join(tmpdir(), "qcommit-typescript-"));
    const flags = ["dev", "--nodes", "3", "--dir", this.directory, ...devFlags, "--", ...nodeFlags];
    this.#process = spawn(binaryPath, flags, { stdio: ["ignore", "ignore", "inherit"] });
    const path = join(this.directory, "cluster.json");
    await vi.waitUntil(() => existsSync(path), { timeout: 90_000 });
    const description = JSON.parse(await readFile(path, "utf8")) as { nodes: ClusterNode[]; store: { url: string } };
    this.nodes = description.nodes;
    this.storeUrl = description.store.url;
    this.client = await this.connect();
  }

  async stop(): Promise<void> {
    for (const client of this.#clients) client.close();
    if (this.#process) await stopProcess(this.#process);
    await rm(this.directory, { recursive: true, force: true });
  }

  async connect(options: Partial<ClientOptions> = {}): Promise<QcommitClient> {
    const endpoints = isOverFetch ? this.urls : this.endpoints;
    const client = await QcommitClient.connect({ endpoints, ...this.clientOptions, ...options });
    this.#clients.push(client);
    return client;
  }

  /** Returns the node that leads the first partition. */
  async findLeader(): Promise<ClusterNode> {
    const getLeader = async () => {
      const pool = new ConnectionPool(new Dialer({ endpoints: this.endpoints }), vi.fn());
      const result = await pool.loadRoutes(this.endpoints, 1000, () => undefined);
      pool.close(createFailure("the pool is closed"));
      return !Array.isArray(result) && this.nodes.find((node) => node.grpc_address === result.routes[0]?.leaderAddress);
    };
    return vi.waitUntil(getLeader, { timeout: 30_000 });
  }

  async splitPartition(sessionId: string): Promise<void> {
    const split = () => runFile(binaryPath, ["split", "--session", sessionId, "--endpoints", this.endpoints.join(",")]);
    await vi.waitFor(split, { timeout: 30_000, interval: 200 });
  }

  /** Runs `action` while `nodes` keep their connections open and answer nothing. */
  async pauseNodes<Result>(nodes: ClusterNode[], action: () => Promise<Result>): Promise<Result> {
    for (const { pid } of nodes) process.kill(pid, "SIGSTOP");
    try {
      // A process handles requests until one of its threads is scheduled and receives the signal.
      for (const { pid } of nodes) {
        const isStopped = async () => (await readFile(`/proc/${pid}/status`, "utf8")).includes("State:\tT");
        await vi.waitUntil(isStopped, { timeout: 30_000, interval: 1 });
      }
      return await action();
    } finally {
      for (const { pid } of nodes) process.kill(pid, "SIGCONT");
    }
  }
}

/** Returns a cluster that runs during the tests of the current suite. */
export function useCluster(nodeFlags: string[] = []): TestCluster {
  const cluster = new TestCluster();
  beforeAll(() => cluster.start(nodeFlags));
  afterAll(() => cluster.stop());
  return cluster;
}
