// Runs one case of compare-builds.js. It has no import declaration, so that "start" includes all of the SDK's imports.
const [directory, endpoints, caseName] = process.argv.slice(2);
const importTime = performance.now();
const { QcommitClient } = await import(`${directory}/index.js`);
const connectTime = performance.now();
const client = await QcommitClient.connect({ endpoints: endpoints.split(",") });

const warmupMs = 1000;
const durationMs = 2000;
const historyLength = 200;
const prefix = `compare/${Math.random()}/`;

function generateText(length) {
  let text = "";
  while (text.length < length) text += `${Math.random().toString(36).slice(2, 8)} `;
  return text.slice(0, length);
}

/** Returns an item of about 310 bytes. One in five has a character outside Latin-1. */
function generateItem(_, index) {
  if (index % 2 === 0) return { type: "message", role: "user", content: generateText(265) };
  const content = [{ type: "output_text", text: generateText(205) + (index % 5 < 2 ? "’" : "") }];
  return { type: "message", role: "assistant", status: "completed", content };
}

function checkCount(count, expectedCount) {
  if (count !== expectedCount) throw new Error(`count is ${count}; expected ${expectedCount}`);
}

async function runLoop(workerCount, operation, timeMs) {
  const latencies = [];
  const startUsage = process.cpuUsage();
  const startTime = performance.now();
  const runWorker = async (_, index) => {
    for (let callTime = startTime; callTime < startTime + timeMs; callTime = performance.now()) {
      await operation(index);
      latencies.push(performance.now() - callTime);
    }
  };
  await Promise.all(Array.from({ length: workerCount }, runWorker));
  const { user, system } = process.cpuUsage(startUsage);
  return {
    perSecond: (1000 * latencies.length) / (performance.now() - startTime),
    cpuUs: (user + system) / latencies.length,
    medianMs: Float64Array.from(latencies).sort()[latencies.length >> 1],
  };
}

async function measureOperation(workerCount, operation) {
  await runLoop(workerCount, operation, warmupMs);
  return runLoop(workerCount, operation, durationMs);
}

const smallMessages = Array.from({ length: 5 }, generateItem).map((item) => JSON.stringify(item));

async function commitMessages(sessionIndex, messages = smallMessages) {
  const { firstIndex, nextIndex } = await client.commit(prefix + sessionIndex, messages);
  checkCount(nextIndex - firstIndex, messages.length);
}

async function measureStart() {
  await commitMessages(0);
  const { user, system } = process.cpuUsage();
  return {
    importMs: connectTime - importTime,
    firstCommitMs: performance.now() - connectTime,
    processCpuMs: (user + system) / 1000,
    residentMiB: process.memoryUsage.rss() / 2 ** 20,
  };
}

async function measureLoads(workerCount, isSessionReused = false) {
  const { QcommitSession } = await import(`${directory}/openai-agents.js`);
  const createSession = async (_, index) => {
    const session = new QcommitSession(client, prefix + index);
    const items = Array.from({ length: historyLength }, generateItem);
    while (items.length > 0) await session.addItems(items.splice(0, 5));
    return session;
  };
  const sessions = await Promise.all(Array.from({ length: workerCount }, createSession));
  return measureOperation(workerCount, async (index) => {
    const session = isSessionReused ? sessions[index] : new QcommitSession(client, prefix + index);
    checkCount((await session.getItems()).length, historyLength);
  });
}

/** One process of a fleet: about 30 commits/s. */
async function commitAfterDelay() {
  await new Promise((resolve) => setTimeout(resolve, 32));
  await commitMessages(Math.floor(Math.random() * 60));
}

function measureLargeCommits() {
  const messages = [generateText(1 << 20)];
  return measureOperation(1, (index) => commitMessages(index, messages));
}

const cases = {
  start: measureStart,
  lone: () => measureOperation(1, commitMessages),
  paced: () => measureOperation(1, commitAfterDelay),
  commits: () => measureOperation(256, commitMessages),
  many: () => measureOperation(4096, commitMessages),
  hot: () => measureOperation(256, () => commitMessages(0)),
  load: () => measureLoads(1),
  loads: () => measureLoads(16),
  reloads: () => measureLoads(16, true),
  large: measureLargeCommits,
};
console.log(JSON.stringify(await cases[caseName]()));
const { sessions } = await client.list({ prefix, limit: 10_000 });
await Promise.all(sessions.map(({ sessionId }) => client.delete(sessionId)));
await client.flush();
client.close();
