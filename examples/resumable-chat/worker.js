// Usage: node worker.js CLUSTER_JSON
// Answers every open turn. A turn is one session of JSON strings: the prompt, and then the deltas of the reply.
import { readFile } from "node:fs/promises";
import { streamText } from "ai";
import { QcommitClient } from "qcommit";
import { model } from "./model.js";

const { nodes } = JSON.parse(await readFile(process.argv[2]));
const client = await QcommitClient.connect({ endpoints: nodes.map((node) => node.grpc_address) });

async function answerTurn(sessionId, abortSignal) {
  // After this, no earlier worker can add a delta, so the read returns exactly the part to continue.
  const writer = await client.acquireWriter(sessionId);
  const [prompt, ...deltas] = (await client.readAll(sessionId)).messages.map((message) => JSON.parse(message));
  if (prompt === undefined) return client.delete(sessionId, { writerEpoch: writer.epoch }); // It has just expired.
  const messages = [{ role: "user", content: prompt }];
  if (deltas.length > 0) messages.push({ role: "assistant", content: deltas.join("") });

  for await (const part of streamText({ model, messages, abortSignal }).fullStream) {
    if (part.type === "error") throw part.error;
    if (part.type !== "text-delta") continue;
    deltas.push(part.text);
    await writer.append([JSON.stringify(part.text)]);
  }
  await writer.closeSession([JSON.stringify(deltas.join(""))], { truncateFrom: 1 });
}

// The watch starts with the existing sessions, which include those that a crashed worker has left open.
const startedTurns = new Set();
for await (const { changes } of client.watchPrefix("turn/")) {
  for (const { sessionId, closed, deleted } of changes) {
    if (closed || deleted) startedTurns.delete(sessionId);
    if (closed || deleted || startedTurns.has(sessionId)) continue;
    startedTurns.add(sessionId);
    const generation = new AbortController();
    answerTurn(sessionId, generation.signal).catch((error) => {
      generation.abort();
      // The user has stopped the turn, or another worker has taken it over. Any other error ends this worker.
      if (!["session_closed", "writer_fenced"].includes(error.code) && !error.isFenced) throw error;
    });
  }
}
