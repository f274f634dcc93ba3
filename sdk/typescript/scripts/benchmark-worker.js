// Runs one job of benchmarks/interfaces from standard input.
import { json } from "node:stream/consumers";
import { QcommitClient } from "qcommit";

const job = await json(process.stdin);
const tailCount = 10;
const connect = () => QcommitClient.connect({ endpoints: job.endpoints });
const client = await connect();

async function runOperation(sessionId) {
  let count = 0;
  switch (job.operation) {
    case "stat":
      return (await client.stat(sessionId)).nextIndex;
    case "tail":
      return (await client.read(sessionId, { lastCount: tailCount })).messages.length;
    case "read":
      for await (const page of client.readPages(sessionId)) count += page.messages.length;
      return count;
    case "list":
      for await (const session of client.listAll(sessionId)) if (session.version > 0) count++;
      return count;
  }
  const writer = job.operation === "connect" ? await connect() : client;
  const { firstIndex, nextIndex } = await writer.commit(sessionId, job.messages);
  if (job.operation === "connect") writer.close();
  if (job.operation === "delete") await client.delete(sessionId);
  if (job.operation === "flush") await client.flush(sessionId);
  return nextIndex - firstIndex;
}

async function runLoop(seconds) {
  const latencies = [];
  const getTime = () => performance.now() / 1000;
  const startTime = getTime();
  const runWorker = async (sessionId) => {
    do {
      const callTime = getTime();
      const count = await runOperation(sessionId);
      if (count !== job.expected_count) throw new Error(`count is ${count}; expected ${job.expected_count}`);
      latencies.push(getTime() - callTime);
    } while (getTime() < startTime + seconds);
  };
  await Promise.all(job.session_ids.map(runWorker));
  return { elapsed_s: getTime() - startTime, latencies_s: latencies };
}

await runLoop(job.warmup_s);
console.log(JSON.stringify(await runLoop(job.duration_s)));
client.close();
