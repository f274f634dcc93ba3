import { Call, type Target } from "./call.js";
import { CallQueue } from "./call-queue.js";
import { hasCreationTime } from "./commit-id.js";
import type { Attempt, Connection } from "./connection.js";
import { ConnectionPool } from "./connection-pool.js";
import { Dialer } from "./dialer.js";
import { discoverRoutes, updateRoutes } from "./discovery.js";
import { BufferFullError, type QcommitError } from "./errors.js";
import { LeaderSearch } from "./leader-search.js";
import { RetryBudget } from "./retry-budget.js";
import { RoutingTable } from "./routing.js";
import { SweepTimer } from "./sweep-timer.js";
import { TransientMap } from "./transient-map.js";
import type { ClientOptions, WriteOptions } from "./types.js";
import { createFailure, isBackpressure, isLeaderFailure, isOverload, pb } from "./wire.js";

/** One periodic sweep replaces a timer per call, and runs only while there are calls. */
const sweepIntervalMs = 25;
/** A call without a signal needs no sweep before its deadline or its connection's first ping. */
const maxFirstSweepDelayMs = 75;
/** Below this number of calls, a small read uses the connection for small writes. It bounds their delay. */
const maxSharedReadCount = 8;
/** The minimum age of a small write at which the other replicas are probed, as for an unanswered ping. */
const stallTimeoutMs = 200;
/** How long such writes cause no probes after their leader has answered one, to spare an overloaded cluster. */
const probeSuppressionMs = 1000;
/** No retry starts this close to the deadline: a timeout in flight would turn buffer_full into outcome_unknown. */
const minAttemptDurationMs = 50;
/** Bounds the retries of an unknown outcome whose commit ID has no creation time. */
const maxUndatedRetryMs = 30_000;
const refreshTimeoutMs = 1000;
const closedReason = "the client is closed";

/** Routes each request to its partition's leader, and retries it until it has a result or a timeout. */
export class Dispatcher {
  readonly routes: RoutingTable;
  readonly #pool: ConnectionPool;
  readonly #search: LeaderSearch;
  readonly #budget: RetryBudget;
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
    const shedQueue = options.waitOnOverload ? undefined : this.#shedQueue.bind(this);
    this.#budget = new RetryBudget(() => this.#calls.size, this.#advanceQueue.bind(this), shedQueue);
    this.#search = new LeaderSearch(this.routes, this.#pool, options.endpoints, (call) => this.#resendCall(call));
  }

  /** Loads the partition map from any endpoint. */
  async connect(): Promise<void> {
    await discoverRoutes(this.routes, this.#pool, this.options);
  }

  /** Reloads the partition map from the replicas of `hash`. A failure only leaves the map stale. */
  async refreshRoutes(hash: bigint): Promise<void> {
    await updateRoutes(this.routes, this.#pool, this.routes.findPartition(hash).addresses, refreshTimeoutMs);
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
      this.#budget.addCall();
    });
  }

  close(): void {
    this.#isClosed = true;
    for (const [call, queue] of this.#calls) this.#interrupt(call, queue, closedReason);
    this.#sweepTimer.cancel();
    this.#search.close();
    this.#budget.close();
    this.#pool.close(createFailure(closedReason));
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
    if (this.#isClosed || queue.retryTimer || queue.isThrottled) return;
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
      if (call.needsRetryToken && !(this.#hasRetryTime(call, performance.now()) && this.#budget.takeToken(queue)))
        return;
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
        if (response.error) {
          this.#handleFailure(call, queue, connection.address, response.error);
        } else {
          this.#finish(call, queue, response);
          this.#budget.addSuccess(call.lastFailure);
        }
      },
      (failure) => {
        this.#abandonAttempt(call, queue, attempt);
        this.#handleFailure(call, queue, connection.address, failure);
      },
    );
    call.attempt = attempt;
    call.attemptCount++;
    call.needsRetryToken = false;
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
    const isOutOfOrder = failure.code === pb.ErrorCode.ERROR_CODE_OUT_OF_ORDER;
    if (isOutOfOrder && queue.lastFailure && isBackpressure(queue.lastFailure)) {
      this.#handleBackpressure(call, queue, queue.lastFailure);
    } else if (isBackpressure(failure)) {
      this.#handleBackpressure(call, queue, failure);
    } else if (isOutOfOrder || (failure.code === pb.ErrorCode.ERROR_CODE_TOO_LARGE && call.removeSizeLimit())) {
      this.#retryQueue(queue);
    } else {
      if (failure.code === pb.ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN) this.#markOutcomeUnknown(call);
      if (isLeaderFailure(failure) && !failure.isExpired) this.#handleLeaderFailure(call, queue, address, failure);
      else this.#finish(call, queue, undefined, call.createError(failure));
    }
  }

  #handleLeaderFailure(call: Call, queue: CallQueue, address: string, failure: pb.Error): void {
    if (failure.route) this.routes.applyRoute(failure.route);
    const partition = this.routes.findPartition(call.target.hash);
    if (partition.leader === address) partition.leader = undefined;
    queue.retryTime = queue.recordFailure(call, failure);
    this.#retryQueue(queue);
  }

  #handleBackpressure(call: Call, queue: CallQueue, failure: pb.Error): void {
    this.#budget.addRefusal(failure);
    const retryTime = queue.recordFailure(call, failure);
    const failsAtOnce =
      !call.isOutcomeUnknown && (isOverload(failure) ? this.#budget.isShedding : this.options.failOnBufferFull);
    if (failsAtOnce && isOverload(failure)) {
      this.#shedQueue(queue, failure);
    } else if (failsAtOnce || !this.#hasRetryTime(call, retryTime)) {
      this.#finish(call, queue, undefined, call.createError(failure));
    } else {
      call.needsRetryToken = true;
      queue.retryTime = retryTime;
      this.#retryQueue(queue);
    }
  }

  #hasRetryTime(call: Call, retryTime: number): boolean {
    return call.isOutcomeUnknown || retryTime + minAttemptDurationMs < call.deadline;
  }

  #shedQueue(queue: CallQueue, failure: pb.Error): void {
    for (const call of queue.getUnsentCalls()) this.#finish(call, queue, undefined, call.createError(failure));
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
    const pingIntervalMs = this.#pool.pingInterval.getIntervalMs(now);
    const maxAgeMs = Math.max(stallTimeoutMs, 2 * pingIntervalMs);
    const isSilent = connection.isSilent(now, pingIntervalMs);
    const isLate = isSmall && call.commitId !== undefined && now - attempt.startTime > maxAgeMs;
    if ((!isSilent && !isLate) || this.#moveAttempt(call, queue)) return;
    const partition = this.routes.findPartition(call.target.hash);
    if (isSilent && isSmall) partition.leader = undefined;
    if (isSilent || now - partition.confirmationTime > probeSuppressionMs) this.#search.addCall(partition, call);
  }

  /** Continues `call` after a search. If it has stalled at a former leader, all calls of its partition move. */
  #resendCall(call: Call): void {
    const queue = this.#calls.get(call);
    if (!queue) return;
    if (!this.#moveAttempt(call, queue)) {
      this.#advanceQueue(queue);
      return;
    }
    const partition = this.routes.findPartition(call.target.hash);
    for (const [otherCall, otherQueue] of this.#calls) {
      if (this.routes.findPartition(otherCall.target.hash) === partition) this.#moveAttempt(otherCall, otherQueue);
    }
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
