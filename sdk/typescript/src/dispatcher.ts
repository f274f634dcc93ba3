import { setTimeout as sleep } from "node:timers/promises";
import { Call, type Target } from "./call.js";
import { hasCreationTime } from "./commit-id.js";
import { type Attempt, ConnectionPool } from "./connection.js";
import { Dialer } from "./dialer.js";
import { BufferFullError, type QcommitError, UnavailableError } from "./errors.js";
import { LeaderSearch } from "./leader-search.js";
import { RoutingTable } from "./routing.js";
import type { ClientOptions, RequestOptions } from "./types.js";
import { convertFailure, createFailure, isAccessFailure, isLeaderFailure, type Operation, pb } from "./wire.js";
import { WriteSequencer } from "./write-sequencer.js";

/** One periodic sweep replaces a timer per call, and runs only while there are calls. */
const sweepIntervalMs = 25;
/** The silence of a connection, or the age of a small write, at which the other replicas are probed. */
const stallTimeoutMs = 300;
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
  readonly #dialer: Dialer;
  readonly #pool: ConnectionPool;
  readonly #search: LeaderSearch;
  readonly #sequencer = new WriteSequencer((call) => this.#send(call));
  readonly #calls = new Set<Call>();
  readonly #timeoutMs: number;
  readonly #maxInFlightCount: number;
  readonly #maxInFlightBytes: number;
  #inFlightBytes = 0;
  #sweepTimer: NodeJS.Timeout | undefined;
  #isClosed = false;

  constructor(private readonly options: ClientOptions) {
    this.#timeoutMs = options.timeoutMs ?? 30_000;
    this.#maxInFlightCount = options.maxInFlightCount ?? 65_536;
    this.#maxInFlightBytes = options.maxInFlightBytes ?? 256 << 20;
    this.routes = new RoutingTable(options.endpoints);
    this.#dialer = new Dialer(options);
    this.#pool = new ConnectionPool(this.#dialer);
    this.#search = new LeaderSearch(this.routes, this.#pool, options.endpoints, (call) => this.#send(call));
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
    operation: Operation,
    target: Target,
    { timeoutMs = this.#timeoutMs, signal }: RequestOptions,
  ): Promise<pb.Response> {
    return new Promise((resolve, reject) => {
      const deadline = performance.now() + timeoutMs + (operation.read?.waitMs ?? 0);
      const call = new Call(operation, target, deadline, signal, resolve, reject);
      this.#admit(call);
      if (call.commitId === undefined) this.#send(call);
      else this.#sequencer.addCall(call);
    });
  }

  close(): void {
    this.#isClosed = true;
    for (const call of this.#calls) this.#interrupt(call, closedReason);
    clearTimeout(this.#sweepTimer);
    this.#search.close();
    this.#pool.close(createFailure(closedReason));
  }

  async #loadRoutes(addresses: readonly string[], timeoutMs: number): Promise<pb.Error[]> {
    const result = await this.#dialer.getRoutes(addresses, timeoutMs);
    if (Array.isArray(result)) return result;
    for (const route of result.routes) this.routes.applyRoute(route);
    return [];
  }

  #admit(call: Call): void {
    if (this.#isClosed) throw call.createInterruptionError(closedReason);
    if (call.signal?.aborted) throw call.createInterruptionError("the request was aborted");
    if (this.#calls.size >= this.#maxInFlightCount || this.#inFlightBytes >= this.#maxInFlightBytes) {
      const limits = `maxInFlightCount (${this.#maxInFlightCount}) or maxInFlightBytes (${this.#maxInFlightBytes})`;
      throw new BufferFullError(`the client is at ${limits}`, 0);
    }
    this.#calls.add(call);
    this.#inFlightBytes += call.body.length;
    this.#scheduleSweep();
  }

  #send(call: Call): void {
    if (call.isFinished || this.#isClosed) return;
    const partition = this.routes.findPartition(call.target.hash);
    const connection = partition.leader && this.#pool.getConnection(partition.leader, call.trafficClass);
    if (!connection) {
      partition.leader = undefined;
      this.#search.addCall(partition, call);
      return;
    }
    const attempt: Attempt = connection.startAttempt(
      call.body,
      (response) => {
        call.attempt = undefined;
        if (response.error) this.#handleFailure(call, connection.address, response.error);
        else this.#finish(call, response);
      },
      (failure) => {
        this.#abandonAttempt(call, attempt);
        this.#handleFailure(call, connection.address, failure);
      },
    );
    call.attempt = attempt;
    call.attemptCount++;
  }

  #abandonAttempt(call: Call, attempt: Attempt): void {
    attempt.connection.cancelAttempt(attempt);
    call.attempt = undefined;
    if (attempt.isSent) this.#markOutcomeUnknown(call);
  }

  #markOutcomeUnknown(call: Call): void {
    if (call.commitId === undefined) return;
    call.isOutcomeUnknown = true;
    // A node cannot tell when an ID without a creation time has left the deduplication window.
    if (!hasCreationTime(call.commitId)) call.deadline = Math.min(call.deadline, performance.now() + maxUndatedRetryMs);
  }

  #handleFailure(call: Call, address: string, failure: pb.Error): void {
    call.lastFailure = failure;
    if (failure.code === pb.ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN) this.#markOutcomeUnknown(call);
    const delayMs = call.getRetryDelayMs(failure);
    if (isLeaderFailure(failure) && !failure.isExpired) {
      if (failure.route) this.routes.applyRoute(failure.route);
      const partition = this.routes.findPartition(call.target.hash);
      if (partition.leader === address) partition.leader = undefined;
    } else if (failure.code !== pb.ErrorCode.ERROR_CODE_BUFFER_FULL || !this.#canRetryBufferFull(call, delayMs)) {
      this.#finish(call, undefined, call.createError(failure));
      return;
    }
    // The sweep timer keeps the process alive while the call is incomplete.
    if (delayMs > 0) setTimeout(() => this.#send(call), delayMs).unref();
    else this.#send(call);
  }

  #canRetryBufferFull(call: Call, delayMs: number): boolean {
    if (call.isOutcomeUnknown) return true;
    return !this.options.failOnBufferFull && performance.now() + delayMs + minAttemptDurationMs < call.deadline;
  }

  #interrupt(call: Call, reason: string): void {
    if (call.attempt) {
      call.lastFailure = createFailure(`no response from ${call.attempt.connection.address}`);
      this.#abandonAttempt(call, call.attempt);
    }
    this.#finish(call, undefined, call.createInterruptionError(reason));
  }

  #finish(call: Call, response: pb.Response | undefined, error?: QcommitError): void {
    call.isFinished = true;
    call.response = response;
    this.#calls.delete(call);
    this.#inFlightBytes -= call.body.length;
    if (error) call.reject(error);
    if (call.commitId !== undefined) this.#sequencer.finishCall(call);
    else if (response) call.resolve(response);
  }

  #scheduleSweep(): void {
    if (this.#calls.size > 0) this.#sweepTimer ??= setTimeout(() => this.#sweep(), sweepIntervalMs);
  }

  /** Enforces deadlines and signals, and detects stalls. */
  #sweep(): void {
    const now = performance.now();
    this.#pool.checkLiveness(now);
    for (const call of this.#calls) {
      if (call.signal?.aborted) this.#interrupt(call, "the request was aborted");
      else if (now >= call.deadline) this.#interrupt(call, "the request timed out");
      else if (call.attempt) this.#checkStall(call, call.attempt, now);
    }
    this.#sweepTimer = undefined;
    this.#scheduleSweep();
  }

  /** Moves a stalled call only if another node has proved to be the leader, and otherwise searches for one. */
  #checkStall(call: Call, attempt: Attempt, now: number): void {
    const { connection } = attempt;
    const isSmallWrite = call.trafficClass === "smallWrites";
    const isSilent = connection.isSilent(now, stallTimeoutMs);
    if (!isSilent && !(isSmallWrite && now - attempt.startTime > stallTimeoutMs)) return;
    const partition = this.routes.findPartition(call.target.hash);
    if (partition.leader !== undefined && partition.leader !== connection.address) {
      this.#abandonAttempt(call, attempt);
      this.#send(call);
      return;
    }
    if (isSilent && isSmallWrite) partition.leader = undefined;
    this.#search.addCall(partition, call);
  }
}
