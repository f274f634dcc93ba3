// Commits from a process, its worker threads or its cluster children, and never closes a client.
import cluster from "node:cluster";
import { isMainThread, Worker } from "node:worker_threads";
import { QcommitClient } from "qcommit";

const { mode, options, sessionId, childCount, pausedProcessIds } = JSON.parse(process.env.QCOMMIT_TEST_JOB);
const client = await QcommitClient.connect(options);
await client.commit(sessionId, [mode]);
await client.readAll(sessionId);

if (isMainThread && cluster.isPrimary) {
  for (let index = 0; index < childCount; index++) {
    const child = mode === "threads" ? new Worker(import.meta.filename) : cluster.fork();
    child.on("exit", (exitCode) => (process.exitCode ||= exitCode));
  }
}
// The channel to the primary would keep a child alive.
if (cluster.isWorker) process.channel.unref();

if (mode === "poll") {
  const { version } = await client.stat(sessionId);
  console.log((await client.read(sessionId, { afterVersion: version, waitMs: 500 })).messages.join());
}
if (mode === "watch") {
  // Only the watch keeps the process alive until the commit, and it is then abandoned.
  const pages = client.watch(sessionId);
  await pages.next();
  setTimeout(() => client.commit(sessionId, ["pushed"]), 500).unref();
  console.log((await pages.next()).value.messages.join());
}
if (mode === "blocked") {
  await client.commit(sessionId, [Buffer.alloc(1 << 20)]);
  for (const processId of pausedProcessIds) process.kill(processId, "SIGSTOP");
  // The commit exceeds the socket's buffers, so its write is still pending after the timeout.
  await client.commit(sessionId, [Buffer.alloc(16 << 20)], { timeoutMs: 500 }).catch(({ code }) => console.log(code));
}
