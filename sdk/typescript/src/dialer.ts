// Opens connections by the rules for name resolution in docs/sdk-rules.md.
import type { SecureContext } from "node:tls";
import { BatchStream, loadTls, type StreamHandler, type Target } from "./batch-stream.js";
import { encodeHello } from "./encoding.js";
import type { ClientOptions } from "./types.js";
import { parseToken } from "./validation.js";
import { createFailure, isAccessFailure, type pb } from "./wire.js";

const dns = process.getBuiltinModule("node:dns");
const net = process.getBuiltinModule("node:net");

/** Does not depend on a call: a handshake takes several round trips, and serves later calls too. */
const handshakeTimeoutMs = 3000;
/** How long one IP address of a host has to answer before the next is tried too. */
const hedgeDelayMs = 250;

function parseAddress(address: string): Pick<Target, "host" | "port"> {
  const separatorIndex = address.lastIndexOf(":");
  const host = address.slice(0, separatorIndex).replace(/^\[|\]$/g, "") || "localhost";
  return { host, port: Number(address.slice(separatorIndex + 1)) };
}

export function hasIpAddress(address: string): boolean {
  return net.isIP(parseAddress(address).host) !== 0;
}

/**
 * Resolves a node's name and tries each of its IP addresses, because any one can be stale. The lookup has only the
 * resolver's own timeout: a shorter one would end each lookup before it reaches the second name server.
 */
export class Dial {
  /** The first stream that a node has accepted. */
  stream: BatchStream | undefined;
  /** The streams in their handshakes, with their timeouts. */
  readonly #candidates = new Map<BatchStream, NodeJS.Timeout>();
  readonly #failures: pb.Error[] = [];
  #untriedTargets: Target[] = [];
  #hedgeTimer: NodeJS.Timeout | undefined;
  #isClosed = false;

  constructor(
    address: string,
    private readonly handler: StreamHandler,
    private readonly hello: Uint8Array,
    private readonly secureContext: SecureContext | undefined,
  ) {
    const { host, port } = parseAddress(address);
    dns.promises.lookup(host, { all: true }).then(
      (results) => {
        this.#untriedTargets = results.map((result) => ({ address, host, port, ipAddress: result.address }));
        this.#tryNextTarget();
      },
      (error: unknown) => this.#handleFailure(createFailure(`${address}: ${(error as Error).message}`)),
    );
  }

  close(): void {
    this.#isClosed = true;
    this.#closeCandidates();
    this.stream?.close();
  }

  #tryNextTarget(): void {
    clearTimeout(this.#hedgeTimer);
    if (this.#isClosed) return;
    const target = this.#untriedTargets.shift();
    if (target) {
      this.#startHandshake(target);
      this.#hedgeTimer = setTimeout(() => this.#tryNextTarget(), hedgeDelayMs).unref();
    } else if (this.#candidates.size === 0) {
      const messages = new Set(this.#failures.map(({ message }) => message));
      this.handler.close(this.#failures.find(isAccessFailure) ?? createFailure([...messages].join(", ")));
    }
  }

  #startHandshake(target: Target): void {
    const removeCandidate = () => {
      clearTimeout(timer);
      this.#candidates.delete(stream);
    };
    const handleBatch = (batch: pb.ResponseBatch) => {
      if (!this.stream) {
        this.stream = stream;
        removeCandidate();
        this.#closeCandidates();
      }
      this.handler.handleBatch(batch);
    };
    const close = (failure: pb.Error) => {
      removeCandidate();
      stream.close();
      if (stream === this.stream) this.handler.close(failure);
      else this.#handleFailure(failure);
    };
    const checkProgress = () => {
      // A large partition map can take longer on a slow network.
      if (stream.hasNewInput) timer.refresh();
      else close(createFailure(`${target.address}: no answer to a handshake within ${handshakeTimeoutMs} ms`));
      stream.hasNewInput = false;
    };
    const stream = new BatchStream(target, { handleBatch, close }, this.hello, this.secureContext);
    const timer = setTimeout(checkProgress, handshakeTimeoutMs).unref();
    this.#candidates.set(stream, timer);
  }

  #handleFailure(failure: pb.Error): void {
    this.#failures.push(failure);
    this.#tryNextTarget();
  }

  #closeCandidates(): void {
    clearTimeout(this.#hedgeTimer);
    for (const [stream, timer] of this.#candidates) {
      clearTimeout(timer);
      stream.close();
    }
    this.#candidates.clear();
  }
}

/** Opens connections with the client's credentials. */
export class Dialer {
  /** These describe the cluster to which the client is bound. The ID is 0 until a partition map has named one. */
  clusterId = 0n;
  hasGateways = false;
  readonly #gatewaySeed = 1 + Math.floor(Math.random() * (2 ** 32 - 1));
  readonly #token: string;
  readonly #secureContext: SecureContext | undefined;

  constructor({ tls, token }: ClientOptions) {
    this.#token = parseToken(token);
    if (tls) this.#secureContext = loadTls().createSecureContext({ ca: tls.ca && Buffer.from(tls.ca) });
  }

  startDial(address: string, requestsRoutes: boolean, handler: StreamHandler): Dial {
    // Any node of any cluster may answer a request for the partition map, so that the client can recognize a restore.
    const hello = requestsRoutes
      ? encodeHello(this.#token, true, this.#gatewaySeed)
      : encodeHello(this.#token, false, this.#gatewaySeed, this.clusterId, address);
    return new Dial(address, handler, hello, this.#secureContext);
  }
}
