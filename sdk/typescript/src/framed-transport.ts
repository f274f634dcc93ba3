import loadXxhash from "xxhash-wasm";
import type { Target, TokenView } from "./call.js";
import { Dispatcher, type DispatcherView } from "./dispatcher.js";
import { flushPartitions, listSessions } from "./fanout.js";
import { InFlightLimit } from "./in-flight-limit.js";
import { computeHashes, type HashFunction } from "./keyspace.js";
import type { Transport } from "./transport.js";
import type { ClientOptions } from "./types.js";

/** Returns a transport that sends batches of requests to the partitions' leaders, in the framed protocol. */
export async function connectFramed(options: ClientOptions): Promise<Transport> {
  const xxhash = await loadXxhash();
  const hashId = (sessionId: string) => xxhash.h64(sessionId);
  const dispatcher = new Dispatcher(options);
  await dispatcher.connect();
  return createTransport(dispatcher, hashId, options);
}

function createTransport(
  shared: Dispatcher,
  hashId: Transport["hashId"],
  clientOptions: ClientOptions,
  view?: TokenView,
): Transport {
  const dispatcher: DispatcherView = {
    routes: shared.routes,
    refreshRoutes: () => shared.refreshRoutes(),
    shareDeadline: (options) => shared.shareDeadline(options),
    execute: (operation, target, options) => shared.execute(operation, target, options, view),
  };
  return {
    canPipeline: true,
    hashId,
    // Any node can execute a prefix delete. The hash spreads different prefixes over the nodes.
    execute: (operation, key, options) => dispatcher.execute(operation, getTarget(hashId, key), options),
    subscribe: (operation, key, options) => shared.subscribe(operation, computeHashes(hashId, key), options, view),
    list: (options) => listSessions(dispatcher, hashId, options),
    async flush(sessionId, options) {
      if (sessionId === undefined) return flushPartitions(dispatcher, options);
      const hashes = computeHashes(hashId, sessionId);
      await dispatcher.execute({ flushPartition: { firstHash: hashes.hash, sessionId } }, hashes, options);
    },
    withToken: (token) =>
      createTransport(shared, hashId, clientOptions, { token, limit: new InFlightLimit(clientOptions) }),
    close: () => (view ? undefined : shared.close()),
  };
}

function getTarget(hashId: HashFunction, sessionId: string): Target {
  const { hash, keyedHash } = computeHashes(hashId, sessionId);
  return { sessionId, hash, keyedHash };
}
