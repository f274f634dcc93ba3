// A Cloudflare Worker whose requests share a client and a store. With `abandonedCall`, a request ends before its calls.
import { QcommitClient } from "qcommit";
import { QcommitSession } from "qcommit/openai-agents";

let client, store;

export default {
  async fetch(request) {
    const { endpoints, sessionId, message, abandonedCall } = await request.json();
    client ??= await QcommitClient.connect({ endpoints, timeoutMs: 2000 });
    store ??= new (await import("qcommit/claude-agent-sdk")).QcommitSessionStore(client);
    const [session, key] = [new QcommitSession(client, sessionId), { projectKey: "shared", sessionId }];
    const entries = [{ type: message }];
    if (abandonedCall) {
      for (const name of ["load", "append", abandonedCall]) store[name](key, entries);
      for (let callCount = 0; callCount < 2; callCount++) session.addItems(entries);
      return Response.json([]);
    }
    if (sessionId === "load") await store.load(key);
    await Promise.all([session.addItems(entries), store.append(key, entries)]);
    const histories = await Promise.all([session.getItems(), store.load(key)]);
    return Response.json(histories.map((history) => history.map(({ type }) => type)));
  },
};
