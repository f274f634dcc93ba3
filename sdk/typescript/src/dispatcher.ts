import { abortedReason, Call, closedReason, defaultTimeoutMs, type Target, timeoutReason } from "./call.js";
import { CallQueue } from "./call-queue.js";
import type { Attempt, Connection } from "./connection.js";
import { ConnectionPool } from "./connection-pool.js";
import { creditRefusal } from "./credits.js";
import { Dialer } from "./dialer.js";
import type { QcommitError } from "./errors.js";
import { Failover } from "./failover.js";
import { InFlightLimit } from "./in-flight-limit.js";
import { RouteLoader } from "./route-loader.js";
import { type Partition, RoutingTable } from "./routing.js";
import { FramedSubscription, SubscriptionSet, subscriptionSweepIntervalMs } from "./subscription-set.js";
import { SweepTimer } from "./sweep-timer.js";
import { TransientMap } from "./transient-map.js";
import type { CallOptions } from "./transport.js";
import type { ClientOptions, RequestOptions } from "./types.js";
import { createFailure, isBackpressure, isLeaderFailure, pb } from "./wire.js";

/** One periodic sweep replaces a timer per call, and runs only while there are calls. */
const sweepIntervalMs = 25;
/** A call without a signal needs no sweep before its deadline or the time at which it is overdue. */
const maxFirstSweepDelayMs = 75;
/** Below this number of calls, a small read uses the connection for small writes. It bounds their delay. */
const maxSharedReadCount = 8;

/** Routes each request to its partition's leader, and retries it until it has a result or a timeout. */
export class Dispatcher {
  readonly routes = new RoutingTable((partition) => this.#resumeQueues(partition));
  readonly #pool: ConnectionPool;
  readonly #loader: RouteLoader;
  readonly #failover: Failover;
  /** The calls without a result. */
  readonly #calls = new TransientMap<Call, CallQueue>();
  readonly #writeQueues = new TransientMap<string | undefined, CallQueue>();
  readonly #timeoutMs: number;
  readonly #limit: InFlightLimit;
  readonly #sweepTimer = new SweepTimer(() => this.#sweep());
  readonly #advanceWaitingQueue = (queue: CallQueue) => this.#advanceQueue(queue);
  readonly #subscriptions = new SubscriptionSet(
    this.routes,
    (partition, address, now) => this.#failover.watchFollowers(partition, address, now),
    () => this.#updateSweepTimer(),
  );

  constructor(private readonly options: ClientOptions) {
    this.#timeoutMs = options.timeoutMs ?? defaultTimeoutMs;
    this.#limit = new InFlightLimit(options);
    const dialer = new Dialer(options);
    this.#pool = new ConnectionPool(dialer, (address, route) => this.#handleAnnouncement(address, route));
    this.#loader = new RouteLoader(this.routes, this.#pool, dialer, options.endpoints);
    this.#failover = new Failover(this.routes, this.#loader, this.#pool, (partition) => this.#resumeQueues(partition));
  }

  /** Loads the partition map from any endpoint. */
  async connect(): Promise<void> {
    await this.#loader.connect(this.options.connectTimeoutMs);
  }

  /** Starts to reload the partition map. A failure only leaves it stale. */
  refreshRoutes(): void {
    void this.#loader.refreshRoutes(0);
  }

  /** Returns the options for the requests of one call. Their `timeoutMs` is the remainder of the call's. */
  shareDeadline({ timeoutMs = this.#timeoutMs, signal }: RequestOptions): RequestOptions {
    const deadline = performance.now() + timeoutMs;
    return {
      signal,
      get timeoutMs() {
        return Math.max(deadline - performance.now(), 1);
      },
    };
  }

  execute(
    operation: pb.Operation,
    target: Target,
    { timeoutMs = this.#timeoutMs, signal, commitId, isWriterBatch = false }: CallOptions,
    subscription?: FramedSubscription,
  ): Promise<pb.Response> {
    return new Promise((resolve, reject) => {
      const call = new Call(operation, target, timeoutMs, signal, resolve, reject);
      call.hasCallerCommitId = commitId !== undefined;
      call.isWriterBatch = isWriterBatch;
      call.subscription = subscription;
      call.isWatch = subscription !== undefined;
      if (this.#calls.size < maxSharedReadCount || operation.read?.pushCredit) call.shareConnection();
      const queue = this.#admit(call);
      this.#sweepTimer.schedule(
        call.startTime + (signal || timeoutMs < maxFirstSweepDelayMs ? sweepIntervalMs : maxFirstSweepDelayMs),
      );
      this.#advanceQueue(queue);
    });
  }

  subscribe(operation: pb.Operation, target: Target, options: RequestOptions): FramedSubscription {
    const subscription = new FramedSubscription(this.#subscriptions, target.hash, options.signal);
    subscription.response = this.execute(operation, target, options, subscription);
    return subscription;
  }

  close(): void {
    this.#limit.isClosed = true;
    for (const [call, queue] of this.#calls) this.#interrupt(call, queue, closedReason);
    for (const subscription of this.#subscriptions.members) subscription.cancel();
    this.#sweepTimer.cancel();
    this.#pool.close(createFailure(closedReason));
  }

  #admit(call: Call): CallQueue {
    this.#limit.admitCall(call);
    const isWrite = call.commitId !== undefined;
    const queue = (isWrite ? this.#writeQueues.get(call.target.sessionId) : undefined) ?? new CallQueue();
    if (isWrite) this.#writeQueues.set(call.target.sessionId, queue);
    queue.addCall(call);
    this.#calls.set(call, queue);
    return queue;
  }

  /** Sends whatever the invariants of `queue` allow, or makes it wait for its retry time or a leader. */
  #advanceQueue(queue: CallQueue): void {
    if (this.#limit.isClosed || queue.retryTimer) return;
    for (let next = queue.getNextCall(); next; next = queue.getNextCall()) {
      if (queue.retryTime > 0 && queue.retryTime > performance.now()) {
        this.#delayQueue(queue);
        return;
      }
      const { call, precedingCommitIds } = next;
      const partition = this.routes.findPartition(call.target.hash);
      if (partition.sendAllowance === 0) {
        partition.waitingQueues.add(queue);
        return;
      }
      const connection = this.#pool.getConnection(partition.leader, call.trafficClass);
      if (queue.inFlightCount > 0 && connection !== queue.connection) return;
      if (!partition.credits.isOpen && call.needsCredit) {
        partition.credits.addQueue(queue);
        return;
      }
      if (call.takesCredit) {
        call.credits = partition.credits;
        call.credits.writeCount++;
      }
      partition.sendAllowance--;
      this.#startAttempt(call, queue, connection, precedingCommitIds, partition.failureCount > 0);
    }
  }

  #resumeQueues({ waitingQueues }: Partition): void {
    const queues = [...waitingQueues];
    waitingQueues.clear();
    for (const queue of queues) this.#advanceQueue(queue);
  }

  #delayQueue(queue: CallQueue): void {
    const endDelay = () => {
      queue.retryTimer = undefined;
      this.#advanceQueue(queue);
    };
    // The sweep timer keeps the process alive while a call is incomplete.
    queue.retryTimer = setTimeout(endDelay, queue.retryTime - performance.now() + 1).unref();
  }

  #startAttempt(
    call: Call,
    queue: CallQueue,
    connection: Connection,
    precedingCommitIds: string[],
    isLeaderUnconfirmed: boolean,
  ): void {
    const handleResponse = (response: pb.Response) => {
      this.#reportResult(call, connection.address, response.error, isLeaderUnconfirmed);
      const { credits } = call;
      credits?.addResponse(response);
      this.#endAttempt(call, queue);
      if (response.error) this.#handleFailure(call, queue, response.error, true);
      else this.#finish(call, queue, response);
      credits?.spendCredits(this.#advanceWaitingQueue);
    };
    const handleClose = (failure: pb.Error) => {
      this.#reportResult(call, connection.address, failure, isLeaderUnconfirmed);
      this.#abandonAttempt(call, queue, attempt);
      // A revoked token ends a connection without saying what became of its requests.
      const reason = attempt.isSent ? createFailure(failure.message) : failure;
      this.#handleFailure(call, queue, reason, attempt.isSent);
    };
    const attempt = connection.startAttempt(call, precedingCommitIds, handleResponse, handleClose);
    call.attempt = attempt;
    queue.recordAttempt(connection);
  }

  #reportResult({ target }: Call, address: string, failure: pb.Error | undefined, isLeaderUnconfirmed: boolean): void {
    if (failure && isLeaderFailure(failure)) this.#failover.reportFailure(target.hash, address, failure);
    else if (isLeaderUnconfirmed) this.#failover.reportResponse(this.routes.findPartition(target.hash), address);
  }

  #endAttempt(call: Call, queue: CallQueue): void {
    call.attempt = undefined;
    queue.inFlightCount--;
    if (call.credits) call.credits.writeCount--;
  }

  #abandonAttempt(call: Call, queue: CallQueue, attempt: Attempt): void {
    attempt.connection.cancelAttempt(attempt);
    this.#endAttempt(call, queue);
    if (attempt.isSent && call.commitId !== undefined) call.isOutcomeUnknown = true;
  }

  #handleFailure(call: Call, queue: CallQueue, failure: pb.Error, isSent: boolean): void {
    const { code } = failure;
    const isOutOfOrder =
      code === pb.ErrorCode.ERROR_CODE_OUT_OF_ORDER ||
      (code === pb.ErrorCode.ERROR_CODE_SEQUENCE_GAP && call.isPipelined);
    // A commit would be refused like its predecessor. A node with a full buffer still admits a delete.
    if (isOutOfOrder && call.operation.commit && queue.lastFailure && isBackpressure(queue.lastFailure)) {
      failure = queue.lastFailure;
    } else if (isOutOfOrder || (code === pb.ErrorCode.ERROR_CODE_TOO_LARGE && call.removeSizeLimit())) {
      queue.recordRefusal();
      this.#advanceQueue(queue);
      return;
    }
    if (isBackpressure(failure)) queue.lastFailure = failure;
    const delayMs = call.recordFailure(failure, isSent, this.options.failOnBufferFull);
    if (delayMs === undefined) this.#finish(call, queue, undefined, call.createError(failure));
    else this.#retryCall(call, queue, failure, delayMs);
  }

  #retryCall(call: Call, queue: CallQueue, failure: pb.Error, delayMs: number): void {
    call.lastFailure = failure;
    queue.lastFailure = failure;
    queue.retryTime = Math.max(queue.retryTime, performance.now() + delayMs);
    queue.recordRefusal();
    this.#advanceQueue(queue);
  }

  #interrupt(call: Call, queue: CallQueue, reason: string): void {
    const partition = this.routes.findPartition(call.target.hash);
    call.lastFailure = partition.lastFailure ?? call.lastFailure ?? queue.lastFailure;
    if (call.attempt) {
      call.lastFailure = createFailure(`no response from ${call.attempt.connection.address}`);
      // Otherwise, calls that are shorter than a handshake's timeout would never leave a silent address.
      const { connection } = call.attempt;
      const { hash } = call.target;
      connection.watchHandshake(partition.firstHash, (failure) => {
        if (!this.#limit.isClosed && isLeaderFailure(failure))
          this.#failover.reportFailure(hash, connection.address, failure);
      });
      this.#abandonAttempt(call, queue, call.attempt);
    }
    this.#finish(call, queue, undefined, call.createInterruptionError(reason));
    if (queue.isEmpty) partition.waitingQueues.delete(queue);
  }

  #finish(call: Call, queue: CallQueue, response: pb.Response | undefined, error?: QcommitError): void {
    call.response = response;
    this.#calls.delete(call);
    this.#updateSweepTimer();
    this.#limit.releaseCall(call);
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

  /** Enforces deadlines and signals, and detects overdue attempts and dead connections. */
  #sweep(): void {
    const now = performance.now();
    this.#pool.checkLiveness(now);
    for (const [call, queue] of this.#calls) {
      if (call.signal?.aborted) this.#interrupt(call, queue, abortedReason);
      else if (queue.isWaitingForCredit && this.#isCreditOverdue(call, now)) this.#refuseWaitingCall(call, queue);
      else if (now >= call.deadline) this.#interrupt(call, queue, timeoutReason);
      else this.#checkProgress(call, now);
    }
    for (const { credits } of this.routes.partitions) credits.sweepCredits(this.#advanceWaitingQueue);
    this.#subscriptions.checkRoutesIfDue(now);
    if (this.#calls.size > 0 || this.#pool.hasPendingIo) this.#sweepTimer.schedule(performance.now() + sweepIntervalMs);
    this.#updateSweepTimer();
  }

  /** Without calls, only a watch that waits for a push needs sweeps, and keeps the process alive. */
  #updateSweepTimer(): void {
    if (this.#calls.size > 0) return;
    if (this.#subscriptions.waiterCount === 0) this.#sweepTimer.unref();
    else this.#sweepTimer.schedule(performance.now() + subscriptionSweepIntervalMs);
  }

  #isCreditOverdue(call: Call, now: number): boolean {
    const isLate = !call.attempt && call.needsCredit && now >= call.overloadDeadline;
    return isLate && this.routes.findPartition(call.target.hash).credits.isOverloaded;
  }

  #refuseWaitingCall(call: Call, queue: CallQueue): void {
    this.routes.findPartition(call.target.hash).credits.hasRefused = true;
    this.#finish(call, queue, undefined, call.createError(creditRefusal));
  }

  #checkProgress(call: Call, now: number): void {
    if (call.attempt && !call.isOverdue(now)) return;
    const partition = this.routes.findPartition(call.target.hash);
    if (partition.leader === "") void this.#loader.refreshRoutes();
    const address = call.attempt?.connection.address;
    if (address === undefined) return;
    if (partition.leader === address || partition.isLeaderGuessed)
      this.#failover.watchFollowers(partition, address, now);
    else this.#moveOverdueCalls(partition, now);
  }

  #handleAnnouncement(address: string, route: pb.Route): void {
    this.routes.applyRoutes([route]);
    if (!route.isSenderLeading) return;
    for (const partition of this.routes.findPartitions(route)) {
      this.#failover.confirmLeader(partition, address);
      this.#moveOverdueCalls(partition, performance.now());
    }
    this.#subscriptions.checkRoutes(performance.now());
  }

  /**
   * Sends the attempts at former leaders to the confirmed leader, if one of them is overdue. Until then the former
   * leader may still answer, as after a planned transfer, which leaves no outcome unknown.
   */
  #moveOverdueCalls({ firstHash, lastHash, leader }: Partition, now: number): void {
    const attempts: [Attempt, CallQueue][] = [];
    for (const [{ attempt, target }, queue] of this.#calls) {
      const isInPartition = target.hash >= firstHash && target.hash <= lastHash;
      if (attempt && isInPartition && attempt.connection.address !== leader) attempts.push([attempt, queue]);
    }
    if (!attempts.some(([{ call }]) => call.isOverdue(now))) return;
    for (const [attempt, queue] of attempts) {
      this.#abandonAttempt(attempt.call, queue, attempt);
      attempt.connection.closeIfAbandoned();
      this.#retryCall(attempt.call, queue, createFailure(`no response from ${attempt.connection.address}`), 0);
    }
  }
}
