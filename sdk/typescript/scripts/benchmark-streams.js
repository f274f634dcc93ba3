// Measures writers and watches of one build of the SDK. An ENDPOINT that is a URL selects the transport over fetch.
// Usage: node scripts/benchmark-streams.js DIST ENDPOINT [CASE_PATTERN]
import { randomBytes, randomUUID } from "node:crypto";
import { resolve } from "node:path";

const [directory, endpoint, pattern = ""] = process.argv.slice(2);
const { QcommitClient } = await import(resolve(directory, "index.js"));
const [writingClient, watchingClient] = await Promise.all(
  [0, 1].map(() => QcommitClient.connect({ endpoints: [endpoint] })),
);

/** Appends `count` messages to a new session. With `isPaced`, each waits for the delivery of the previous one. */
async function streamMessages({ count, size, isPaced, isWatched = true }) {
  const sessionId = `benchmark/${randomUUID()}`;
  const messages = Array.from({ length: Math.min(count, 100) }, () =>
    randomBytes(size).toString("base64", 0, 0.75 * size),
  );
  const writer = await writingClient.acquireWriter(sessionId, { ttlMs: 60_000 });
  const pages = watchingClient.watch(sessionId);
  let receivedCount = 0;
  const receiveUntil = async (endCount) => {
    while (isWatched && receivedCount < endCount) {
      for (const message of (await pages.next()).value.messages) {
        if (String(message) !== messages[receivedCount++ % messages.length]) throw new Error("a message differs");
      }
    }
  };
  const reception = isPaced || receiveUntil(count);
  for (let index = 0; index < count; index++) {
    await writer.append([messages[index % messages.length]]);
    if (isPaced) await receiveUntil(index + 1);
  }
  await Promise.all([writer.close(), reception]);
  await pages.return();
}

const cases = {
  "1 session, 20 B, each delivered before the next": { count: 1000, size: 20, isPaced: true },
  "200 such sessions": { sessionCount: 200, count: 50, size: 20, isPaced: true },
  "500,000 x 20 B, written": { count: 500_000, size: 20, isWatched: false },
  "500,000 x 20 B, written and watched": { count: 500_000, size: 20 },
  "500 x 64 KiB, written": { count: 500, size: 64 << 10, isWatched: false },
  "500 x 64 KiB, written and watched": { count: 500, size: 64 << 10 },
  "8 x 4 MiB, written and watched": { count: 8, size: 4 << 20 },
};

await streamMessages({ count: 500, size: 20, isPaced: true });
for (const [name, { sessionCount = 1, ...options }] of Object.entries(cases)) {
  if (!name.match(pattern)) continue;
  const [startTime, startUsage] = [performance.now(), process.cpuUsage()];
  await Promise.all(Array.from({ length: sessionCount }, () => streamMessages(options)));
  const { user, system } = process.cpuUsage(startUsage);
  const [durationMs, messageCount] = [performance.now() - startTime, sessionCount * options.count];
  const rate = Math.round((1000 * messageCount) / durationMs);
  console.log(
    `${name}: ${durationMs.toFixed(0)} ms, ${rate}/s, ${((user + system) / messageCount).toFixed(1)} us of CPU each`,
  );
}
