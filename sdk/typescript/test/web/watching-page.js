// Watches a session and its prefix, and counts the open requests. web-runtimes.test.ts hides and shows the page.
import { QcommitClient } from "qcommit";

const messages = [];
const versions = new Set();
const streamSignals = [];
let otherCount = 0;

async function sendRequest(url, init) {
  if (url.includes("/watch?")) {
    streamSignals.push(init.signal);
    return fetch(url, init);
  }
  otherCount++;
  return fetch(url, init).finally(() => otherCount--);
}

async function consumePages(pages, handlePage) {
  for await (const page of pages) handlePage(page);
}

export async function startWatches(endpoints, sessionId) {
  const client = await QcommitClient.connect({ endpoints, fetch: sendRequest });
  void consumePages(client.watch(sessionId), (page) => messages.push(...page.messages.map(String)));
  void consumePages(client.watchPrefix(sessionId), (page) =>
    page.changes.forEach(({ version }) => versions.add(version)),
  );
}

export function getState() {
  const streamCount = streamSignals.filter((signal) => !signal.aborted).length;
  return { messages, changeCount: versions.size, streamCount, otherCount };
}
