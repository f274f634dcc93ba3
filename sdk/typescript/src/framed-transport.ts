import loadXxhash from "xxhash-wasm";
import { Dispatcher } from "./dispatcher.js";
import { flushPartitions, listSessions } from "./fanout.js";
import type { Transport } from "./transport.js";
import type { ClientOptions } from "./types.js";

/** Returns a transport that sends batches of requests to the partitions' leaders, in the framed protocol. */
export async function connectFramed(options: ClientOptions): Promise<Transport> {
  const xxhash = await loadXxhash();
  const hashId = (sessionId: string) => xxhash.h64(sessionId);
  const dispatcher = new Dispatcher(options);
  await dispatcher.connect();
  return {
    canPipeline: true,
    hashId,
    // Any node can execute a prefix delete. The hash spreads different prefixes over the nodes.
    execute: (operation, key, options) => dispatcher.execute(operation, { sessionId: key, hash: hashId(key) }, options),
    subscribe: (operation, key, options) => dispatcher.subscribe(operation, { hash: hashId(key) }, options),
    list: (options) => listSessions(dispatcher, hashId, options),
    async flush(sessionId, options) {
      if (sessionId === undefined) return flushPartitions(dispatcher, options);
      const hash = hashId(sessionId);
      await dispatcher.execute({ flushPartition: { firstHash: hash } }, { hash }, options);
    },
    close: () => dispatcher.close(),
  };
}
