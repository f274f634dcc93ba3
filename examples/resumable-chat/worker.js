// Usage: node worker.js CLUSTER_JSON
// Answers every open turn. A turn is one session of JSON strings: the prompt, and then the deltas of the reply.
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { streamText } from "ai";
import { QcommitClient, QcommitError } from "qcommit";
import { model } from "./model.js";

const maxRequestCount = 3;
const outageCodes = ["unavailable", "outcome_unknown", "buffer_full", "store_unavailable"];
// Hosted models refuse a request that ends with their own message, or answer it from the start.
const continuationRequest = "Your reply was cut off. Continue exactly where it ends, and repeat nothing.";

const { nodes } = JSON.parse(await readFile(process.argv[2]));
const client = await QcommitClient.connect({ endpoints: nodes.map((node) => node.grpc_address) });

/** Appends the model's output to `deltas` and `writer`. Returns why the reply is incomplete, or undefined. */
async function continueReply(prompt, deltas, writer, abortSignal) {
  const messages = [{ role: "user", content: prompt }];
  if (deltas.length > 0) {
    messages.push({ role: "assistant", content: deltas.join("") }, { role: "user", content: continuationRequest });
  }
  let finishReason;
  try {
    for await (const part of streamText({ model, messages, abortSignal }).fullStream) {
      if (part.type === "error") throw part.error;
      if (part.type === "finish") finishReason = part.finishReason;
      if (part.type !== "text-delta") continue;
      deltas.push(part.text);
      await writer.append([JSON.stringify(part.text)]);
    }
  } catch (error) {
    if (error instanceof QcommitError) throw error;
    return "error";
  }
  // A stream that a gateway has cut off also ends without an error.
  return finishReason === "stop" ? undefined : (finishReason ?? "unknown");
}

async function answerTurn(sessionId, abortSignal) {
  // After this, no earlier worker can add a delta, so the read returns exactly the part to continue.
  const writer = await client.acquireWriter(sessionId);
  const [prompt, ...deltas] = (await client.readAll(sessionId)).messages.map((message) => JSON.parse(message));
  if (prompt === undefined) return client.delete(sessionId, { writerEpoch: writer.epoch }); // It has just expired.

  let incompleteReason;
  for (let requestCount = 0; requestCount < maxRequestCount; requestCount++) {
    incompleteReason = await continueReply(prompt, deltas, writer, abortSignal);
    if (!incompleteReason || abortSignal.aborted) break;
  }
  const metadata = incompleteReason && JSON.stringify({ incompleteReason });
  await writer.closeSession([JSON.stringify(deltas.join(""))], { truncateFrom: 1, metadata });
}

/** Answers a turn through outages of the cluster. No error of one turn ends the worker. */
async function runTurn(sessionId, turnSignal) {
  while (!turnSignal.aborted) {
    const generation = new AbortController();
    try {
      return await answerTurn(sessionId, AbortSignal.any([turnSignal, generation.signal]));
    } catch (error) {
      generation.abort();
      // The user has stopped the turn, or another worker has taken it over.
      if (["session_closed", "writer_fenced"].includes(error.code) || error.isFenced) return;
      console.error(`${sessionId}: ${error}`);
      if (!outageCodes.includes(error.code)) return;
      await sleep(1000);
    }
  }
}

// The watch starts with the existing sessions, which include those that a crashed worker has left open.
const startedTurns = new Map();
for await (const { changes } of client.watchPrefix("turn/")) {
  for (const { sessionId, closed, deleted } of changes) {
    if (closed || deleted) {
      startedTurns.get(sessionId)?.abort();
      startedTurns.delete(sessionId);
    } else if (!startedTurns.has(sessionId)) {
      startedTurns.set(sessionId, new AbortController());
      runTurn(sessionId, startedTurns.get(sessionId).signal);
    }
  }
}
