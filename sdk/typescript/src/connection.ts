import type { BatchStream, Dialer, StreamHandler } from "./dialer.js";
import { estimateSize } from "./encoding.js";
import type { PingInterval } from "./ping-interval.js";
import { TransientMap } from "./transient-map.js";
import { createFailure, isAccessFailure, type pb } from "./wire.js";

// A batch ends at maxBatchCount requests, or with the request that reaches maxBatchSize. Small
// commits then stay below the 256 KiB from which a node queues a batch with the large ones.
const maxBatchCount = 256;
const maxBatchSize = 144 << 10;
/** This many requests are sent before the end of the tick, so that the node works while the caller continues. */
const earlyBatchCount = 32;
const redialDelayMs = 50;
/** The silence after which a handshake or a write is ended if all its attempts have been canceled. */
const abandonedIoTimeoutMs = 1000;

/** Each class has its own TCP connection to a node, so that no small commit waits behind a large message. */
export type TrafficClass = "smallWrites" | "largeWrites" | "reads";

/** The silence after which a connection is replaced. The longer one allows 16 MiB at 5 Mbit/s. */
const closeTimeoutsMs: Record<TrafficClass, number> = { smallWrites: 3000, largeWrites: 30_000, reads: 30_000 };

/** One transmission of a request. Each has a new ID, so a late response to a canceled attempt matches nothing. */
export interface Attempt extends pb.Request {
  readonly connection: Connection;
  readonly startTime: number;
  /** False while the request cannot have reached the node. */
  isSent: boolean;
  readonly onResponse: (response: pb.Response) => void;
  /** Reports the failure of the connection. */
  readonly onFailure: (failure: pb.Error) => void;
}

/**
 * One stream to a node. It sends requests only after the node has answered the Hello, so that a refused
 * connection or token never causes an unknown outcome.
 */
export class Connection implements StreamHandler {
  /** Set once the connection is unusable. */
  redialTime: number | undefined;
  readonly #stream: BatchStream;
  readonly #attempts = new TransientMap<number, Attempt>();
  #unsent: Attempt[] = [];
  #lastId = 0;
  #isReady = false;
  #isWriteScheduled = false;
  #activityTime = performance.now();
  /** The time of the unanswered ping or Hello. */
  #pingTime: number | undefined = this.#activityTime;

  /** With `onRoutes`, the Hello requests the partition map. */
  constructor(
    dialer: Dialer,
    private readonly pingInterval: PingInterval,
    readonly address: string,
    readonly trafficClass: TrafficClass,
    private readonly onRoutes?: (answer: pb.Routes | pb.Error) => void,
  ) {
    this.#stream = dialer.openStream(address, onRoutes !== undefined, this);
  }

  /** A pending connect or write keeps the process alive, even on an unreferenced socket. */
  get hasPendingIo(): boolean {
    return this.redialTime === undefined && !this.#isWritable;
  }

  get #isWritable(): boolean {
    return this.#isReady && !this.#stream.isWriting;
  }

  startAttempt(
    operation: pb.Operation,
    precedingCommitIds: readonly string[],
    onResponse: Attempt["onResponse"],
    onFailure: Attempt["onFailure"],
  ): Attempt {
    const attempt = {
      id: ++this.#lastId,
      operation,
      precedingCommitIds,
      connection: this,
      startTime: performance.now(),
      isSent: false,
      onResponse,
      onFailure,
    };
    if (this.#attempts.size === 0) this.#activityTime = attempt.startTime;
    this.#attempts.set(attempt.id, attempt);
    this.#unsent.push(attempt);
    if (this.#unsent.length >= earlyBatchCount) this.#writeBatches();
    this.#scheduleWrite();
    return attempt;
  }

  /** Ends `attempt` without calling its callbacks. */
  cancelAttempt(attempt: Attempt): void {
    this.#attempts.delete(attempt.id);
  }

  /** Reports whether a ping is unanswered after `timeoutMs`. A long poll does not count as silence. */
  isSilent(now: number, timeoutMs: number): boolean {
    return this.#pingTime !== undefined && now - this.#pingTime > timeoutMs;
  }

  /** Sends a ping to a silent node, and closes the connection if the silence continues. */
  checkLiveness(now: number): void {
    const timeoutMs = closeTimeoutsMs[this.trafficClass];
    if (this.isSilent(now, timeoutMs)) {
      this.close(createFailure(`${this.address}: nothing received for ${timeoutMs} ms`));
    } else if (this.#attempts.size === 0 && this.hasPendingIo && now - this.#activityTime > abandonedIoTimeoutMs) {
      this.close(createFailure(`${this.address}: the connection has no request`));
    } else if (
      this.#attempts.size > 0 &&
      this.#pingTime === undefined &&
      now - this.#activityTime > this.pingInterval.getIntervalMs(now)
    ) {
      this.#pingTime = now;
      this.#stream.writeBatch([], 0);
    }
  }

  /** Fails the attempts in the order of their start. */
  close(failure: pb.Error): void {
    if (this.redialTime !== undefined) return;
    // Without a delay after a refused token, each request gets that error and not a timeout.
    this.redialTime = performance.now() + (isAccessFailure(failure) ? 0 : redialDelayMs);
    this.#stream.close();
    if (!this.#isReady) this.onRoutes?.(failure);
    this.#unsent = [];
    for (const [, attempt] of this.#attempts) {
      this.cancelAttempt(attempt);
      attempt.onFailure(failure);
    }
  }

  handleBatch(batch: pb.ResponseBatch): void {
    if (!this.#isReady) this.onRoutes?.(batch.routes ?? { routes: [] });
    this.#activityTime = performance.now();
    this.#finishPing();
    this.#isReady = true;
    for (const response of batch.responses) {
      const attempt = this.#attempts.get(response.id);
      if (!attempt) continue;
      this.cancelAttempt(attempt);
      attempt.onResponse(response);
    }
    this.#scheduleWrite();
  }

  #finishPing(): void {
    // A handshake and a large message take longer. After a failover, no attempt is in flight.
    const isRoundTrip = this.#isReady && this.trafficClass === "smallWrites" && this.#attempts.size > 0;
    if (isRoundTrip && this.#pingTime !== undefined) this.pingInterval.recordPing(this.#pingTime, this.#activityTime);
    this.#pingTime = undefined;
  }

  /** There is no timer: a batch is whatever accumulated during the current tick or the previous write. */
  #scheduleWrite(): void {
    if (this.#isWriteScheduled || this.#unsent.length === 0) return;
    this.#isWriteScheduled = true;
    process.nextTick(() => {
      this.#isWriteScheduled = false;
      this.#writeBatches();
    });
  }

  #writeBatches(): void {
    while (this.#unsent.length > 0 && this.#isWritable) this.#writeBatch();
  }

  #writeBatch(): void {
    const batch: Attempt[] = [];
    let size = 0;
    let takenCount = 0;
    for (const attempt of this.#unsent) {
      if (batch.length === maxBatchCount || size >= maxBatchSize) break;
      takenCount++;
      if (!this.#attempts.get(attempt.id)) continue;
      attempt.isSent = true;
      size += estimateSize(attempt.operation);
      batch.push(attempt);
    }
    this.#unsent.splice(0, takenCount);
    if (batch.length > 0) this.#stream.writeBatch(batch, size, () => this.#scheduleWrite());
  }
}
