// Runs examples/resumable-chat in Chromium.
import { spawn } from "node:child_process";
import { join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import { decodeMessages, runFile, stopProcess, TestCluster } from "./cluster.js";
import * as web from "./web.js";

const cwd = join(import.meta.dirname, "../../../examples/resumable-chat");
const countTo = (count: number) => Array.from({ length: count }, (_, index) => `${index + 1} `).join("");

test.skipIf(!web.chromiumPath)(
  "a reply survives a reload, a crash, a takeover and a kill",
  { timeout: 180_000 },
  async () => {
    const [cluster, port] = [new TestCluster(), await web.findFreePort()];
    const origin = `http://127.0.0.1:${port}`;
    onTestFinished(() => cluster.stop());
    const install = runFile("npm", ["ci", "--prefer-offline", "--no-audit", "--no-fund"], { cwd });
    await Promise.all([install, web.buildPackage(), cluster.start(["--allowed-origins", origin])]);
    const clusterPath = join(cluster.directory, "cluster.json");
    const startWorker = () => {
      const worker = spawn(process.execPath, ["worker.js", clusterPath], { cwd, stdio: "inherit" });
      onTestFinished(() => stopProcess(worker));
      return worker;
    };
    const firstWorker = startWorker();
    await web.startServerProcess(process.execPath, [join(cwd, "server.js"), clusterPath, `${port}`], port);
    const { page, errors } = await web.openPage(origin);
    let watchedAddress = "";
    page.on("request", (request) => {
      if (request.url().includes("/v1/watch")) watchedAddress = new URL(request.url()).host;
    });

    const sendPrompt = async (prompt: string) => {
      const previousUrl = page.url();
      await page.getByLabel("Prompt").fill(prompt);
      await page.getByText("Send").click();
      await page.waitForURL(({ href }) => href !== previousUrl);
      return `turn/${new URL(page.url()).searchParams.get("turn")}`;
    };
    const readReply = async () => (await page.textContent("#reply")) ?? "";
    /** Waits until the page shows deltas that are not yet stored, and checks that none is missing or repeated. */
    const waitForNewDeltas = async () => {
      const { nextIndex } = await cluster.client.stat(sessionId);
      await vi.waitUntil(async () => (await readReply()).length > countTo(nextIndex + 2).length, { timeout: 30_000 });
      const reply = await readReply();
      expect(reply).toBe(countTo(reply.split(" ").length - 1));
    };

    // This reply would take minutes, so every fault happens during it.
    const sessionId = await sendPrompt("Count to 10000");
    await waitForNewDeltas();
    await page.reload();
    await waitForNewDeltas();

    firstWorker.kill("SIGKILL");
    const secondWorker = startWorker();
    await waitForNewDeltas();

    const { writerEpoch } = await cluster.client.stat(sessionId);
    const thirdWorker = startWorker();
    await vi.waitUntil(async () => (await cluster.client.stat(sessionId)).writerEpoch !== writerEpoch, {
      timeout: 30_000,
    });
    await waitForNewDeltas();
    expect(secondWorker.exitCode).toBeNull();
    await stopProcess(secondWorker);

    // The page selects a random node. The victim is both that node and a leader.
    const leader = await cluster.findLeader();
    while (watchedAddress !== leader.http_address) await page.reload().then(waitForNewDeltas);
    process.kill(leader.pid, "SIGKILL");
    await waitForNewDeltas();

    await page.getByText("Stop").click();
    await page.getByText("Done").waitFor();
    expect(await readReply()).toBe(countTo((await cluster.client.stat(sessionId)).nextIndex - 1));

    const shortId = await sendPrompt("Count to 20");
    await page.getByText("Done").waitFor();
    expect(await readReply()).toBe(countTo(20));
    expect(decodeMessages(await cluster.client.readAll(shortId))).toEqual(['"Count to 20"', `"${countTo(20)}"`]);
    expect([errors, thirdWorker.exitCode]).toEqual([[], null]);
  },
);
