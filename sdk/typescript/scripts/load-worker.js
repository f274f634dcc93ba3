// A worker of `qcommit bench workers`: open-loop commits and tail reads, with every answer verified.
import { randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { json } from "node:stream/consumers";
import { Worker } from "node:worker_threads";
import { NotFoundError, QcommitClient, QcommitError } from "qcommit";

const sessionCount = 200;
const messageCount = 5;
const messageSize = 310;
const tailCount = 20;
const readsPerCommit = 0.2;

const job = await json(process.stdin);
// The credentials are those that the environment names for the command line.
const { QCOMMIT_TLS_CA: caFile, QCOMMIT_TOKEN_FILE: tokenFile } = process.env;
const client = await QcommitClient.connect({
  endpoints: job.endpoints,
  timeoutMs: job.timeout_s * 1000,
  tls: caFile ? { ca: await readFile(caFile) } : undefined,
  token: tokenFile ? (await readFile(tokenFile, "utf8")).trim() : undefined,
});
const getOffset = () => (performance.timeOrigin + performance.now()) / 1000 - job.origin_unix_s;

// nextIndex is the end of the latest acknowledged commit. tail holds the last acknowledged messages by index.
const sessions = Array.from({ length: sessionCount }, (_, index) => ({
  id: job.session_prefix + index,
  nextIndex: 0,
  tail: new Map(),
}));

// Returns the violation in the response, if any.
async function commitMessages(session) {
  const messages = Array.from({ length: messageCount }, () => randomBytes(messageSize / 2).toString("hex"));
  const minimumIndex = session.nextIndex;
  const { firstIndex, nextIndex } = await client.commit(session.id, messages);
  const added = messages.map((message, position) => [firstIndex + position, message]);
  const isOverlapping = firstIndex < minimumIndex || added.some(([index]) => session.tail.has(index));
  if (isOverlapping || nextIndex !== firstIndex + messageCount) {
    return `a commit got indexes ${firstIndex} to ${nextIndex}; expected ${messageCount} unused ones`;
  }
  session.nextIndex = Math.max(session.nextIndex, nextIndex);
  session.tail = new Map([...session.tail, ...added].filter(([index]) => index >= session.nextIndex - tailCount));
}

// Returns the violation in the response, if any.
async function readTail(session) {
  const { nextIndex: minimumIndex, tail: expected } = session;
  let page;
  try {
    page = await client.read(session.id, { lastCount: tailCount });
  } catch (error) {
    if (!(error instanceof NotFoundError)) throw error;
    return minimumIndex > 0 ? `the session is missing; expected ${minimumIndex} messages` : undefined;
  }
  if (page.nextIndex < minimumIndex || page.messages.length !== Math.min(tailCount, page.nextIndex)) {
    return `a read has ${page.messages.length} messages up to ${page.nextIndex}; ${minimumIndex} were acknowledged`;
  }
  for (const [position, message] of page.messages.entries()) {
    const index = page.firstIndex + position;
    if (expected.has(index) && expected.get(index) !== message.toString()) {
      return `message ${index} differs from the acknowledged one`;
    }
  }
}

async function runRequest(session, scheduledTime) {
  const isCommit = Math.random() * (1 + readsPerCommit) < 1;
  const commitSize = isCommit ? messageCount * messageSize : 0;
  const result = { scheduled_s: scheduledTime, start_s: getOffset(), commit_size: commitSize };
  try {
    const violation = await (isCommit ? commitMessages(session) : readTail(session));
    if (violation) result.violation = `session ${session.id}: ${violation}`;
  } catch (error) {
    if (!(error instanceof QcommitError)) throw error;
    result.error = { code: error.code, message: error.message };
  }
  result.end_s = getOffset();
  console.log(JSON.stringify(result));
}

// The timers of Node are up to 2 ms late, which would add to every latency. So a thread sleeps instead.
const timer = new Worker(
  `const { parentPort } = require("node:worker_threads");
  const cell = new Int32Array(new SharedArrayBuffer(4));
  parentPort.on("message", (milliseconds) => parentPort.postMessage(Atomics.wait(cell, 0, 0, milliseconds)));`,
  { eval: true },
);

// A worker that starts late skips the missed part of the warmup.
let scheduledTime = Math.min(0, Math.max(-job.warmup_s, getOffset()));
while (scheduledTime < job.duration_s) {
  while (getOffset() < scheduledTime) {
    timer.postMessage((scheduledTime - getOffset()) * 1000);
    await once(timer, "message");
  }
  // An incomplete request keeps the process alive, so nothing awaits it.
  void runRequest(sessions[randomInt(sessionCount)], scheduledTime);
  scheduledTime -= Math.log(1 - Math.random()) / (job.rate * (1 + readsPerCommit));
}
await timer.terminate();
