// Uses every method of the client, in whichever runtime has loaded it. web-runtimes.test.ts checks the result.
import { QcommitClient, VersionConflictError } from "qcommit";

const getError = (promise) => promise.then(String, (error) => error);

export async function runClientScenario(endpoints, prefix) {
  const client = await QcommitClient.connect({ endpoints });
  const id = `${prefix}ü 😀&?`;
  const changes = client.watchPrefix(prefix);
  await changes.next();

  const large = Uint8Array.from({ length: 300_000 }, (_, index) => index % 251);
  await client.commit(id, ["é😀", "", large], { metadata: '{"n": 12345678901234567890}' });
  const [text, empty, bytes] = (await client.readAll(id)).messages;
  const conflict = await getError(client.commit(id, [], { expectedVersion: 0 }));

  const stalled = await client.acquireWriter(id);
  const writer = await client.acquireWriter(id, { truncateFrom: 0 });
  const fenced = await getError(stalled.commit(["stale"]));
  const deltas = ["a", "b", "c"];
  const pages = [];
  for await (const page of client.watch(id, { withMetadata: true, withTruncations: true })) {
    pages.push([page.messages.join(), page.truncated, page.closed].filter(Boolean).join(" "));
    if (deltas.length > 0) await writer.append([deltas.shift()]);
    else if (!page.closed) await writer.closeSession(["abc"], { truncateFrom: 0 });
  }

  await client.flush(id);
  const { metadata, flushed } = await client.stat(id);
  const { sessions } = await client.list({ prefix });
  const { deletedCount } = await client.deletePrefix(prefix);
  for await (const page of changes) if (page.changes.some(({ deleted }) => deleted)) break;
  const aborted = await getError(client.watch(id, { signal: AbortSignal.timeout(100) }).next());
  client.close();
  return {
    messages: [String(text), empty.length, large.every((byte, index) => byte === bytes[index])],
    errors: [
      conflict instanceof VersionConflictError,
      fenced.code === "outcome_unknown" && fenced.isFenced,
      aborted.code,
    ],
    pages,
    status: [String(metadata), flushed, sessions[0].sessionId === id, deletedCount],
    withoutUrl: (await getError(QcommitClient.connect({ endpoints: ["127.0.0.1:1"] }))).code,
  };
}
