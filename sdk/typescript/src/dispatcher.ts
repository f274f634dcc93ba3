import { setTimeout as sleep } from "node:timers/promises";
import { Call, type Target } from "./call.js";
import { CallQueue } from "./call-queue.js";
import { hasCreationTime } from "./commit-id.js";
import type { Attempt, Connection } from "./connection.js";
import { ConnectionPool } from "./connection-pool.js";
import { Dialer } from "./dialer.js";
import { BufferFullError, type QcommitError, UnavailableError } from "./errors.js";
import { LeaderSearch } from "./leader-search.js";
import { RoutingTable } from "./routing.js";
import { SweepTimer } from "./sweep-timer.js";
import { TransientMap } from "./transient-map.js";
import type { ClientOptions, WriteOptions } from "./types.js";
import { convertFailure, createFailure, isAccessFailure, isLeaderFailure, pb } from "./wire.js";

/** One periodic sweep replaces a timer per call, and runs only while there are calls. */
const sweepIntervalMs = 25;
/** A call without a signal needs no sweep before its deadline or its connection's first ping. */
const maxFirstSweepDelayMs = 75;
/** Below this number of calls, a small read uses the connection for small writes. It bounds their delay. */
const maxSharedReadCount = 8;
/** The silence of a connection at which the other replicas are probed. They answer after their election. */
const silenceTimeoutMs = 120;
/** The age of a small write with the same effect, for a leader that has lost its followers. */
const stallTimeoutMs = 200;
/** How long such writes cause no probes after their leader has answered one, to spare an overloaded cluster. */
const probeSuppressionMs = 1000;
/** No retry starts this close to the deadline: a timeout in flight would turn buffer_full into outcome_unknown. */
const minAttemptDurationMs = 50;
/** Bounds the retries of an unknown outcome whose commit ID has no creation time. */
const maxUndatedRetryMs = 30_000;
const connectRetryDelayMs = 100;
const refreshTimeoutMs = 1000;
const closedReason = "the client is closed";

/** Routes each request to its partition's leader, and retries it until it has a result or a timeout. */
export class Dispatcher {
  readonly routes: RoutingTable;
  readonly #pool: ConnectionPool;
  readonly #search: LeaderSearch;
  /** The calls without a result. */
  readonly #calls = new TransientMap<Call, CallQueue>();
  readonly #writeQueues = new TransientMap<string | undefined, CallQueue>();
  readonly #timeoutMs: number;
  readonly #maxInFlightCount: number;
  readonly #maxInFlightBytes: number;
  #inFlightBytes = 0;
  readonly #sweepTimer = new SweepTimer(() => this.#sweep());
  #isClosed = false;

  constructor(private readonly options: ClientOptions) {
    this.#timeoutMs = options.timeoutMs ?? 30_000;
    this.#maxInFlightCount = options.maxInFlightCount ?? 65_536;
    this.#maxInFlightBytes = options.maxInFlightBytes ?? 256 << 20;
    this.routes = new RoutingTable(options.endpoints);
    this.#pool = new ConnectionPool(new Dialer(options));
    this.#search = new LeaderSearch(this.routes, this.#pool, options.endpoints, (call) => {
      const queue = this.#calls.get(call);
      if (queue && !this.#moveAttempt(call, queue)) this.#advanceQueue(queue);
    });
  }

  /** Loads the partition map from any endpoint. */
  async connect(): Promise<void> {
    const timeoutMs = this.options.connectTimeoutMs ?? 5000;
    const deadline = performance.now() + timeoutMs;
    for (let reasons = ""; ;) {
      const failures = await this.#loadRoutes(this.options.endpoints, deadline - performance.now());
      if (failures.length === 0) return;
      const refusal = failures.find(isAccessFailure);
      if (refusal) throw convertFailure(refusal);
      // The failures of an earlier round name the cause, which a final round that timed out does not.
      if (reasons === "" || performance.now() < deadline - connectRetryDelayMs)
        reasons = failures.map(({ message }) => message).join("; ");
      if (performance.now() + 2 * connectRetryDelayMs > deadline) {
        throw new UnavailableError(`no endpoint is usable within connectTimeoutMs (${timeoutMs}): ${reasons}`);
      }
      await sleep(connectRetryDelayMs);
    }
  }

  /** Reloads the partition map from the replicas of `hash`. A failure only leaves the map stale. */
  async refreshRoutes(hash: bigint): Promise<void> {
    await this.#loadRoutes(this.routes.findPartition(hash).addresses, refreshTimeoutMs);
  }

  execute(
    operation: pb.Operation,
    target: Target,
    { timeoutMs = this.#timeoutMs, signal, commitId }: WriteOptions,
  ): Promise<pb.Response> {
    return new Promise((resolve, reject) => {
      const now = performance.now();
      const deadline = now + timeoutMs + (operation.read?.waitMs ?? 0);
      const call = new Call(operation, target, deadline, signal, resolve, reject);
      call.hasCallerCommitId = commitId !== undefined;
      if (this.#calls.size < maxSharedReadCount) call.shareConnection();
      const queue = this.#admit(call);
      this.#sweepTimer.schedule(
        now + (signal || timeoutMs < maxFirstSweepDelayMs ? sweepIntervalMs : maxFirstSweepDelayMs),
      );
      this.#advanceQueue(queue);
    });
  }

  close(): void {
    this.#isClosed = true;
    for (const [call, queue] of this.#calls) this.#interrupt(call, queue, closedReason);
    this.#sweepTimer.cancel();
    this.#search.close();
    this.#pool.close(createFailure(closedReason));
  }

  async #loadRoutes(addresses: readonly string[], timeoutMs: number): Promise<pb.Error[]> {
    const result = await this.#pool.loadRoutes(addresses, timeoutMs);
    if (Array.isArray(result)) return result;
    for (const route of result.routes) this.routes.applyRoute(route);
    return [];
  }

  #admit(call: Call): CallQueue {
    if (this.#isClosed) throw call.createInterruptionError(closedReason);
    if (call.signal?.aborted) throw call.createInterruptionError("the request was aborted");
    if (this.#calls.size >= this.#maxInFlightCount || this.#inFlightBytes >= this.#maxInFlightBytes) {
      const limits = `maxInFlightCount (${this.#maxInFlightCount}) or maxInFlightBytes (${this.#maxInFlightBytes})`;
      throw new BufferFullError(`the client is at ${limits}`, 0);
    }
    const isWrite = call.commitId !== undefined;
    const queue = (isWrite ? this.#writeQueues.get(call.target.sessionId) : undefined) ?? new CallQueue();
    if (isWrite) this.#writeQueues.set(call.target.sessionId, queue);
    queue.addCall(call);
    this.#calls.set(call, queue);
    this.#inFlightBytes += call.size;
    return queue;
  }

  /** Sends whatever the invariants of `queue` allow, or makes it wait for its retry time or a leader. */
  #advanceQueue(queue: CallQueue): void {
    if (this.#isClosed || queue.retryTimer) return;
    for (let next = queue.getNextCall(); next; next = queue.getNextCall()) {
      if (queue.retryTime > 0 && queue.retryTime > performance.now()) {
        this.#delayQueue(queue);
        return;
      }
      const { call, precedingCommitIds } = next;
      const partition = this.routes.findPartition(call.target.hash);
      const connection = partition.leader && this.#pool.getConnection(partition.leader, call.trafficClass);
      if (queue.inFlightCount > 0 && connection !== queue.connection) return;
      if (!connection) {
        partition.leader = undefined;
        this.#search.addCall(partition, call);
        return;
      }
      this.#startAttempt(call, queue, connection, precedingCommitIds);
    }
  }

  #delayQueue(queue: CallQueue): void {
    const endDelay = () => {
      queue.retryTimer = undefined;
      this.#advanceQueue(queue);
    };
    // The sweep timer keeps the process alive while a call is incomplete.
    queue.retryTimer = setTimeout(endDelay, queue.retryTime - performance.now() + 1).unref();
  }

  #startAttempt(call: Call, queue: CallQueue, connection: Connection, precedingCommitIds: string[]): void {
    const attempt: Attempt = connection.startAttempt(
      call.operation,
      precedingCommitIds,
      (response) => {
        call.attempt = undefined;
        queue.inFlightCount--;
        if (response.error) this.#handleFailure(call, queue, connection.address, response.error);
        else this.#finish(call, queue, response);
      },
      (failure) => {
        this.#abandonAttempt(call, queue, attempt);
        this.#handleFailure(call, queue, connection.address, failure);
      },
    );
    call.attempt = attempt;
    call.attemptCount++;
    queue.recordAttempt(connection);
  }

  #abandonAttempt(call: Call, queue: CallQueue, attempt: Attempt): void {
    attempt.connection.cancelAttempt(attempt);
    call.attempt = undefined;
    queue.inFlightCount--;
    if (attempt.isSent) this.#markOutcomeUnknown(call);
  }

  #retryQueue(queue: CallQueue): void {
    queue.recordRefusal();
    this.#advanceQueue(queue);
  }

  #markOutcomeUnknown(call: Call): void {
    if (call.commitId === undefined) return;
    call.isOutcomeUnknown = true;
    // A node cannot tell when an ID without a creation time has left the deduplication window.
    if (!hasCreationTime(call.commitId)) call.deadline = Math.min(call.deadline, performance.now() + maxUndatedRetryMs);
  }

  #handleFailure(call: Call, queue: CallQueue, address: string, failure: pb.Error): void {
    const isPageTooLarge = failure.code === pb.ErrorCode.ERROR_CODE_TOO_LARGE && call.removeSizeLimit();
    if (isPageTooLarge || failure.code === pb.ErrorCode.ERROR_CODE_OUT_OF_ORDER) {
      this.#retryQueue(queue);
      return;
    }
    call.lastFailure = failure;
    if (failure.code === pb.ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN) this.#markOutcomeUnknown(call);
    const isBufferFull = failure.code === pb.ErrorCode.ERROR_CODE_BUFFER_FULL;
    if (isBufferFull || isLeaderFailure(failure)) queue.lastFailure = failure;
    const retryTime = Math.max(queue.retryTime, performance.now() + call.getRetryDelayMs(failure));
    if (isLeaderFailure(failure) && !failure.isExpired) {
      if (failure.route) this.routes.applyRoute(failure.route);
      const partition = this.routes.findPartition(call.target.hash);
      if (partition.leader === address) partition.leader = undefined;
    } else if (!isBufferFull || !this.#canRetryBufferFull(call, retryTime)) {
      this.#finish(call, queue, undefined, call.createError(failure));
      return;
    }
    queue.retryTime = retryTime;
    this.#retryQueue(queue);
  }

  #canRetryBufferFull(call: Call, retryTime: number): boolean {
    if (call.isOutcomeUnknown) return true;
    return !this.options.failOnBufferFull && retryTime + minAttemptDurationMs < call.deadline;
  }

  #interrupt(call: Call, queue: CallQueue, reason: string): void {
    call.lastFailure ??= queue.lastFailure;
    if (call.attempt) {
      call.lastFailure = createFailure(`no response from ${call.attempt.connection.address}`);
      this.#abandonAttempt(call, queue, call.attempt);
    }
    this.#finish(call, queue, undefined, call.createInterruptionError(reason));
  }

  #finish(call: Call, queue: CallQueue, response: pb.Response | undefined, error?: QcommitError): void {
    call.isFinished = true;
    call.response = response;
    this.#calls.delete(call);
    if (this.#calls.size === 0) this.#sweepTimer.unref();
    this.#inFlightBytes -= call.size;
    if (error) call.reject(error);
    queue.finishCall(call);
    if (queue.isEmpty) {
      if (call.commitId !== undefined) this.#writeQueues.delete(call.target.sessionId);
    } else if (error) {
      // Deferred, so that calls that expire together are not sent in between.
      queueMicrotask(() => this.#advanceQueue(queue));
    } else {
      this.#advanceQueue(queue);
    }
  }

  /** Enforces deadlines and signals, and detects stalls. */
  #sweep(): void {
    const now = performance.now();
    this.#pool.checkLiveness(now);
    for (const [call, queue] of this.#calls) {
      if (call.signal?.aborted) this.#interrupt(call, queue, "the request was aborted");
      else if (now >= call.deadline) this.#interrupt(call, queue, "the request timed out");
      else if (call.attempt) this.#checkStall(call, queue, call.attempt, now);
    }
    if (this.#calls.size > 0 || this.#pool.hasPendingIo) this.#sweepTimer.schedule(performance.now() + sweepIntervalMs);
    if (this.#calls.size === 0) this.#sweepTimer.unref();
  }

  /** Moves a stalled call only if another node has proved to be the leader, and otherwise searches for one. */
  #checkStall(call: Call, queue: CallQueue, attempt: Attempt, now: number): void {
    const { connection } = attempt;
    const isSmall = call.trafficClass === "smallWrites";
    const isSilent = connection.isSilent(now, silenceTimeoutMs);
    const isLate = isSmall && call.commitId !== undefined && now - attempt.startTime > stallTimeoutMs;
    if ((!isSilent && !isLate) || this.#moveAttempt(call, queue)) return;
    const partition = this.routes.findPartition(call.target.hash);
    if (isSilent && isSmall) partition.leader = undefined;
    if (isSilent || now - partition.confirmationTime > probeSuppressionMs) this.#search.addCall(partition, call);
  }

  /** Resends `call` and returns true if its attempt is in flight to another node than the known leader. */
  #moveAttempt(call: Call, queue: CallQueue): boolean {
    const { leader } = this.routes.findPartition(call.target.hash);
    if (!call.attempt || leader === undefined || leader === call.attempt.connection.address) return false;
    this.#abandonAttempt(call, queue, call.attempt);
    this.#retryQueue(queue);
    return true;
  }
}
