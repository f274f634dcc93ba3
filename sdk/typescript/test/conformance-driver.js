// Runs the calls of the conformance suite. test/sdkconformance/doc.go describes the protocol.
import { createInterface } from "node:readline";
import { QcommitClient, QcommitError } from "qcommit";

let connection;

async function executeCall(call) {
  // The scenario may change the cluster before its first call.
  connection ??= QcommitClient.connect(JSON.parse(process.argv[2]));
  const client = await connection;
  const timeoutMs = call.timeout_ms;
  if (call.operation === "read") {
    const page = await client.read(call.session, { afterVersion: call.after_version, waitMs: call.wait_ms, timeoutMs });
    return page.messages.map(String);
  }
  const options = { commitId: call.commit_id, expectedVersion: call.expected_version, timeoutMs };
  if (call.operation === "delete") await client.delete(call.session, options);
  else await client.commit(call.session, [call.message], options);
  return [];
}

async function printResult(call) {
  try {
    console.log(JSON.stringify({ id: call.id, messages: await executeCall(call) }));
  } catch (error) {
    if (!(error instanceof QcommitError)) throw error;
    console.log(JSON.stringify({ id: call.id, error: error.code, detail: error.message }));
  }
}

for await (const line of createInterface({ input: process.stdin })) void printResult(JSON.parse(line));
