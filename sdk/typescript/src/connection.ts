import type { StreamHandler } from "./batch-stream.js";
import type { Call } from "./call.js";
import { decodeResult } from "./decoding.js";
import type { Dial, Dialer } from "./dialer.js";
import type { FramedSubscription } from "./subscription-set.js";
import { TransientMap } from "./transient-map.js";
import { createFailure, type pb } from "./wire.js";

// A batch ends at maxBatchCount requests, or with the request that reaches maxBatchSize. Small
// commits then stay below the 256 KiB from which a node queues a batch with the large ones.
const maxBatchCount = 256;
const maxBatchSize = 144 << 10;
/** This many requests are sent before the end of the tick, so that the node works while the caller continues. */
const earlyBatchCount = 32;
/** The time between the failure of a connection and the next one that no call needs. */
const redialDelayMs = 1000;
// A connection that expects input is pinged after one interval without any, and replaced after another. The interval
// is a quarter of a call's timeout, within these bounds, which leaves the call time for a retry.
const minPingIntervalMs = 250;
const maxPingIntervalMs = 1500;

/** Each class has its own TCP connection to a node, so that no small commit waits behind a large message. */
export type TrafficClass = "smallWrites" | "largeWrites" | "reads";

/** One transmission of a request. Each has a new ID, so a late response to a canceled attempt matches nothing. */
export interface Attempt {
  readonly id: number;
  readonly call: Call;
  readonly precedingCommitIds: readonly string[];
  readonly connection: Connection;
  readonly startTime: number;
  /** False while the request cannot have reached the node. */
  isSent: boolean;
  readonly onResponse: (response: pb.Response) => void;
  /** Reports the failure of the connection. */
  readonly onFailure: (failure: pb.Error) => void;
}

export type AnnouncementHandler = (address: string, route: pb.Route) => void;

/**
 * One stream to a node. It sends requests only after the node has answered the Hello, so that a refused
 * connection or token never causes an unknown outcome.
 */
export class Connection implements StreamHandler {
  /** Set once the connection is unusable. */
  redialTime: number | undefined;
  /** The end of the handshake. */
  startTime = 0;
  /** By the ID of their requests. They count as attempts for the liveness of the connection. */
  readonly subscriptions = new Map<number, FramedSubscription>();
  #canceledIds: number[] = [];
  readonly #dial: Dial;
  readonly #attempts = new TransientMap<number, Attempt>();
  #unsent: Attempt[] = [];
  #lastId = 0;
  #isReady = false;
  #isWriteScheduled = false;
  /** The first hash of each route that is in `unsentWatches`, or sent and not yet announced. */
  readonly #watchedHashes = new Set<bigint>();
  #unsentWatches: pb.WatchedRoute[] = [];
  /** When a sweep found the connection waiting for input, or pinged it. The handshake counts as the first ping. */
  #silenceStart: number | undefined = performance.now();
  #isPingOutstanding = true;
  /** When a sweep last found new input. */
  #lastInputTime = 0;
  #pingIntervalMs = maxPingIntervalMs;

  /** By the first hash of a partition. It is empty after the handshake. */
  readonly #handshakeWatchers = new Map<bigint, Attempt["onFailure"]>();

  /** With `onRoutes`, the Hello requests the partition map. */
  constructor(
    private readonly dialer: Dialer,
    private readonly onAnnouncement: AnnouncementHandler,
    readonly address: string,
    readonly trafficClass: TrafficClass,
    private readonly onRoutes?: (answer: pb.Routes | pb.Error) => void,
  ) {
    this.#dial = dialer.startDial(address, onRoutes !== undefined, this);
  }

  /** A pending connect or write keeps the process alive, even on an unreferenced socket. */
  get hasPendingIo(): boolean {
    return this.redialTime === undefined && !this.#isWritable;
  }

  get #isWritable(): boolean {
    return this.#isReady && !this.#dial.stream?.isWriting;
  }

  startAttempt(
    call: Call,
    precedingCommitIds: readonly string[],
    onResponse: Attempt["onResponse"],
    onFailure: Attempt["onFailure"],
  ): Attempt {
    const attempt = {
      id: ++this.#lastId,
      call,
      precedingCommitIds,
      connection: this,
      startTime: performance.now(),
      isSent: false,
      onResponse,
      onFailure,
    };
    if (this.#attempts.size === 0) this.#pingIntervalMs = maxPingIntervalMs;
    this.#pingIntervalMs = Math.min(this.#pingIntervalMs, Math.max(call.timeoutMs / 4, minPingIntervalMs));
    this.#attempts.set(attempt.id, attempt);
    this.#unsent.push(attempt);
    if (this.#unsent.length >= earlyBatchCount) this.#writeBatches();
    this.#scheduleWrite();
    return attempt;
  }

  /** Calls `onFailure`, once per `firstHash`, if the handshake is pending and fails. */
  watchHandshake(firstHash: bigint, onFailure: Attempt["onFailure"]): void {
    if (!this.#isReady) this.#handshakeWatchers.set(firstHash, onFailure);
  }

  /** Ends `attempt` without calling its callbacks. */
  cancelAttempt(attempt: Attempt): void {
    this.#attempts.delete(attempt.id);
  }

  cancelSubscription(id: number): void {
    this.#canceledIds.push(id);
    this.#scheduleWrite();
  }

  /** Makes sure that the node has a watch for `route`. */
  watchRoute(route: pb.WatchedRoute): void {
    if (this.#watchedHashes.has(route.firstHash)) return;
    this.#watchedHashes.add(route.firstHash);
    this.#unsentWatches.push(route);
    this.#scheduleWrite();
  }

  /** Fails attempts only after an unanswered ping, so that a blocked event loop does not count as silence. */
  checkLiveness(now: number, onUnansweredPing: (pingTime: number) => void): void {
    const { stream } = this.#dial;
    if (!stream) return;
    if (stream.hasNewInput) {
      this.#lastInputTime = now;
      stream.hasNewInput = false;
      this.#silenceStart = undefined;
      this.#isPingOutstanding = false;
    }
    if (this.#attempts.size === 0 && !this.hasPendingIo) {
      if (this.subscriptions.size === 0) return;
      this.#pingIntervalMs = maxPingIntervalMs;
    }
    this.#silenceStart ??= now;
    if (now - this.#silenceStart < this.#pingIntervalMs) return;
    if (this.#isPingOutstanding) {
      onUnansweredPing(this.#silenceStart);
      this.close(createFailure(`${this.address}: no answer to a ping within ${this.#pingIntervalMs} ms`));
      return;
    }
    this.#isPingOutstanding = true;
    this.#silenceStart = now;
    stream.writeBatch([], 0, () => this.#scheduleWrite());
  }

  /** Returns whether the connection is open, and has no attempts and no input since `startTime`. */
  isIdleSince(startTime: number): boolean {
    if (!this.#isReady || this.redialTime !== undefined || this.#attempts.size > 0) return false;
    return !this.#dial.stream?.hasNewInput && this.#lastInputTime < startTime;
  }

  /**
   * Closes the connection if it is silent and its attempts have moved. TCP retransmits their bytes at growing
   * intervals, so it would stay silent for seconds after its node has returned.
   */
  closeIfAbandoned(): void {
    const isSilent = this.#silenceStart !== undefined && !this.#dial.stream?.hasNewInput;
    if (isSilent && this.#attempts.size === 0) this.close(createFailure(`no response from ${this.address}`));
  }

  /** Fails the attempts in the order of their start. */
  close(failure: pb.Error): void {
    if (this.redialTime !== undefined) return;
    this.redialTime = performance.now() + redialDelayMs;
    this.#dial.close();
    if (!this.#isReady) this.onRoutes?.(failure);
    this.#unsent = [];
    for (const [, attempt] of this.#attempts) {
      this.cancelAttempt(attempt);
      attempt.onFailure(failure);
    }
    for (const subscription of this.subscriptions.values()) subscription.handleEnd();
    for (const onFailure of this.#handshakeWatchers.values()) onFailure(failure);
    this.#handshakeWatchers.clear();
  }

  handleBatch(batch: pb.ResponseBatch): void {
    if (!this.#isReady) {
      this.#isReady = true;
      this.#handshakeWatchers.clear();
      this.startTime = performance.now();
      this.onRoutes?.(batch.routes ?? { routes: [], hasGateways: false, clusterId: 0n, originId: 0n });
    }
    for (const response of batch.responses) {
      const attempt = this.#attempts.get(response.id);
      if (response.isSubscribed) {
        if (attempt?.call.subscription) attempt.call.subscription.start(this, response.id);
        else this.cancelSubscription(response.id);
      }
      if (!attempt) continue;
      this.cancelAttempt(attempt);
      attempt.onResponse(response);
    }
    for (const { ids, name, body } of batch.pushes ?? []) {
      // A consumer may modify its messages, so each further one gets a copy.
      ids.forEach((id, index) =>
        this.subscriptions.get(id)?.addPage(decodeResult(name, index ? Buffer.from(body) : body)),
      );
    }
    for (const id of batch.endedIds ?? []) this.subscriptions.get(id)?.handleEnd();
    for (const route of batch.announcedRoutes ?? []) {
      this.#watchedHashes.delete(route.firstHash);
      this.onAnnouncement(this.address, route);
    }
    this.#scheduleWrite();
  }

  /** There is no timer: a batch is whatever accumulated during the current tick or the previous write. */
  #scheduleWrite(): void {
    if (this.#isWriteScheduled || this.#unsent.length + this.#unsentWatches.length + this.#canceledIds.length === 0)
      return;
    this.#isWriteScheduled = true;
    process.nextTick(() => {
      this.#isWriteScheduled = false;
      this.#writeBatches();
    });
  }

  #writeBatches(): void {
    if (this.#unsentWatches.length + this.#canceledIds.length > 0 && this.#isWritable) {
      const watches = { routes: this.#unsentWatches, hasGateways: this.dialer.hasGateways };
      this.#dial.stream?.writeWatches(watches, this.#canceledIds, () => this.#scheduleWrite());
      this.#unsentWatches = [];
      this.#canceledIds = [];
    }
    while (this.#unsent.length > 0 && this.#isWritable) this.#writeBatch();
  }

  #writeBatch(): void {
    const batch: pb.Request[] = [];
    const now = performance.now();
    let size = 0;
    let takenCount = 0;
    for (const attempt of this.#unsent) {
      if (batch.length === maxBatchCount || size >= maxBatchSize) break;
      takenCount++;
      if (!this.#attempts.get(attempt.id)) continue;
      attempt.isSent = true;
      size += attempt.call.size;
      batch.push(attempt.call.createRequest(attempt, now));
    }
    this.#unsent.splice(0, takenCount);
    if (batch.length > 0) this.#dial.stream?.writeBatch(batch, size, () => this.#scheduleWrite());
  }
}
