// Runs the calls of the conformance suite. test/sdkconformance/doc.go describes the protocol.
import { createInterface } from "node:readline";
import { QcommitClient, QcommitError } from "qcommit";

let connection;
const writers = new Map();

async function watchSession(client, call, results) {
  const { cursor, with_metadata: withMetadata, with_truncations: withTruncations, timeout_ms: timeoutMs } = call;
  for await (const page of client.watch(call.session, { cursor, withMetadata, withTruncations, timeoutMs })) {
    if (page.truncated) results.push(`truncate ${page.firstIndex}`);
    if (page.metadata) results.push(`metadata ${page.metadata}`);
    results.push(...page.messages.map(String));
    if (page.closed && !page.hasMore) results.push("closed");
  }
}

async function watchPrefix(client, call, results) {
  const options = { skipExisting: call.skip_existing, timeoutMs: call.timeout_ms };
  for await (const { changes } of client.watchPrefix(call.session, options)) {
    results.push(...changes.map(({ deleted, sessionId }) => `${deleted ? "deleted" : "changed"} ${sessionId}`));
    if (results.length >= call.limit) return;
  }
}

async function executeCall(call, results) {
  // The scenario may change the cluster before its first call.
  connection ??= QcommitClient.connect(JSON.parse(process.argv[2]));
  const client = await connection;
  const timeoutMs = call.timeout_ms;
  if (call.operation === "read") {
    const page = await client.read(call.session, { afterVersion: call.after_version, waitMs: call.wait_ms, timeoutMs });
    return results.push(...page.messages.map(String));
  }
  const options = { commitId: call.commit_id, expectedVersion: call.expected_version, writerEpoch: call.writer_epoch };
  const commitOptions = { ...options, acquireWriter: call.acquire_writer, sequence: call.sequence, close: call.close };
  const { session, message } = call;
  await {
    commit: () => client.commit(session, [message], { ...commitOptions, timeoutMs }),
    delete: () => client.delete(session, { ...options, timeoutMs }),
    acquire_writer: async () =>
      writers.set(session, await client.acquireWriter(session, { commitId: call.commit_id, timeoutMs })),
    watch: () => watchSession(client, call, results),
    watch_prefix: () => watchPrefix(client, call, results),
    append: () => writers.get(session).append([message]),
    commit_metadata: () => writers.get(session).commit([], { metadata: message }),
    flush_writer: () => writers.get(session).flush(),
    close_session: () => writers.get(session).closeSession([message]),
  }[call.operation]();
}

async function printResult(call) {
  const messages = [];
  try {
    await executeCall(call, messages);
    console.log(JSON.stringify({ id: call.id, messages }));
  } catch (error) {
    if (!(error instanceof QcommitError)) throw error;
    console.log(
      JSON.stringify({ id: call.id, messages, error: error.code, detail: error.message, is_fenced: error.isFenced }),
    );
  }
}

for await (const line of createInterface({ input: process.stdin })) void printResult(JSON.parse(line));
