// Runs the calls of the conformance suite. test/sdkconformance/doc.go describes the protocol.
import { createInterface } from "node:readline";
import { QcommitClient, QcommitError } from "qcommit";

let connection;
const writers = new Map();

async function executeCall(call) {
  // The scenario may change the cluster before its first call.
  connection ??= QcommitClient.connect(JSON.parse(process.argv[2]));
  const client = await connection;
  const timeoutMs = call.timeout_ms;
  if (call.operation === "read") {
    const page = await client.read(call.session, { afterVersion: call.after_version, waitMs: call.wait_ms, timeoutMs });
    return page.messages.map(String);
  }
  const options = { commitId: call.commit_id, expectedVersion: call.expected_version, writerEpoch: call.writer_epoch };
  const commitOptions = { ...options, acquireWriter: call.acquire_writer, sequence: call.sequence, close: call.close };
  const { session, message } = call;
  await {
    commit: () => client.commit(session, [message], { ...commitOptions, timeoutMs }),
    delete: () => client.delete(session, { ...options, timeoutMs }),
    acquire_writer: async () => writers.set(session, await client.acquireWriter(session, { timeoutMs })),
    append: () => writers.get(session).append([message]),
    flush_writer: () => writers.get(session).flush(),
    close_session: () => writers.get(session).closeSession([message]),
  }[call.operation]();
  return [];
}

async function printResult(call) {
  try {
    console.log(JSON.stringify({ id: call.id, messages: await executeCall(call) }));
  } catch (error) {
    if (!(error instanceof QcommitError)) throw error;
    console.log(JSON.stringify({ id: call.id, error: error.code, detail: error.message, is_fenced: error.isFenced }));
  }
}

for await (const line of createInterface({ input: process.stdin })) void printResult(JSON.parse(line));
