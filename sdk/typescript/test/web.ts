// Runs code in a browser, and servers between a client and the cluster.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { createServer as createHttpServer } from "node:http";
import { type AddressInfo, connect, createServer, type Server, type Socket } from "node:net";
import { delimiter, join } from "node:path";
import { promisify } from "node:util";
import { chromium, type Page } from "playwright-core";
import { build } from "rolldown";
import { onTestFinished, vi } from "vitest";
import { stopProcess } from "./cluster.js";

export function findExecutable(name: string): string | undefined {
  const directories = [...(process.env.PATH ?? "").split(delimiter), "/usr/sbin"];
  return directories.map((directory) => join(directory, name)).find(existsSync);
}

export const chromiumPath = findExecutable("chromium");

export const buildPackage = () =>
  promisify(execFile)("npx", ["rolldown", "-c"], { cwd: join(import.meta.dirname, "..") });

/** Bundles a file of test/web with the built package, as an application's bundler does for that runtime. */
export async function bundleModule(fileName: string, condition: "browser" | "workerd"): Promise<string> {
  const { output } = await build({
    input: join(import.meta.dirname, "web", fileName),
    platform: "browser",
    external: condition === "workerd" ? (id) => process.getBuiltinModule(id) !== undefined : [],
    resolve: { conditionNames: [condition, "browser"] },
    // The Claude Agent SDK needs this value to load, and workerd has none.
    transform: { define: { "import.meta.url": '"file:///worker.js"' } },
    logLevel: "silent",
    write: false,
    output: { codeSplitting: false },
  });
  return output[0].code;
}

export async function listen(server: Server): Promise<number> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return (server.address() as AddressInfo).port;
}

export async function findFreePort(): Promise<number> {
  const server = createServer();
  const port = await listen(server);
  await once(server.close(), "close");
  return port;
}

/** Starts a server process for the current test, and waits until `port` accepts connections. */
export async function startServerProcess(command: string, flags: string[], port: number): Promise<void> {
  const child = spawn(command, flags, { stdio: "inherit" });
  onTestFinished(() => stopProcess(child));
  const checkPort = async () => {
    const socket = connect(port, "127.0.0.1");
    await once(socket, "connect").finally(() => socket.destroy());
  };
  await vi.waitFor(checkPort, { timeout: 30_000 });
}

/** Serves an empty page on any host name of the loopback address. */
export const createPageServer = () =>
  createHttpServer((_, response) => response.setHeader("Content-Type", "text/html").end("<!doctype html>"));

/** Opens `url`, and assigns the exports of a file of test/web to the page's variable `module`. */
export async function openPage(url: string, fileName?: string): Promise<{ page: Page; errors: Error[] }> {
  const args = ["--host-resolver-rules=MAP *.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--no-proxy-server"];
  const browser = await chromium.launch({ executablePath: chromiumPath, args });
  onTestFinished(() => browser.close());
  const [page, errors] = [await browser.newPage(), [] as Error[]];
  page.on("pageerror", (error) => errors.push(error));
  await page.goto(url);
  if (fileName === undefined) return { page, errors };
  const blob = `new Blob([${JSON.stringify(await bundleModule(fileName, "browser"))}], { type: "text/javascript" })`;
  await page.evaluate(`import(URL.createObjectURL(${blob})).then((exports) => void (window.module = exports))`);
  return { page, errors };
}

/** Forwards TCP connections to a port of the loopback address during the current test. */
export async function startTcpProxy(address: string): Promise<{ port: number; resetConnections: () => void }> {
  const sockets: Socket[] = [];
  const server = createServer((socket) => {
    const upstream = connect(Number(address.split(":")[1]), "127.0.0.1");
    sockets.push(socket, upstream);
    socket.on("error", () => upstream.destroy()).pipe(upstream);
    upstream.on("error", () => socket.destroy()).pipe(socket);
  });
  const resetConnections = () => sockets.splice(0).forEach((socket) => socket.destroy());
  onTestFinished(() => {
    server.close();
    resetConnections();
  });
  return { port: await listen(server), resetConnections };
}
