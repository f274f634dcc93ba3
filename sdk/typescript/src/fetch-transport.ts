// Follows "Over fetch" in docs/sdk-rules.md. Each call is one async function with timers of its own, so the requests
// of an edge runtime can share a client although each can use only its own timers and sockets.
import { AttemptSlotPools, type AttemptSlots } from "./attempt-slots.js";
import { Call, closedReason, defaultTimeoutMs, minAttemptDurationMs, roundDuration } from "./call.js";
import { ClusterBinding } from "./cluster-binding.js";
import { createCursorFormatter } from "./cursor.js";
import { decodeResult } from "./decoding.js";
import { encodeOperation } from "./encoding.js";
import { UnavailableError } from "./errors.js";
import { EventStream } from "./event-stream.js";
import { HttpEndpoint, type HttpRequest } from "./http-endpoint.js";
import { InFlightLimit } from "./in-flight-limit.js";
import { Interruption } from "./interruption.js";
import { trackPageLifecycle } from "./page-lifecycle.js";
import type { CallOptions, Subscription, Transport } from "./transport.js";
import type { ClientOptions, ListOptions, Page, RequestOptions, SessionList } from "./types.js";
import { minUploadBytesPerMs, waitForUploadTimeout } from "./upload-monitor.js";
import {
  convertFailure,
  createFailure,
  getResult,
  isAccessFailure,
  isBackpressure,
  isLeaderFailure,
  pb,
} from "./wire.js";
import { computeXxh64 } from "./xxh64.js";

/** How long an endpoint has to answer `connect` before the next is also asked, and the delay after its failure. */
const hedgeDelayMs = 100;
// A first attempt gets a quarter of its call's timeout, within these bounds.
const minAttemptTimeoutMs = 400;
const maxAttemptTimeoutMs = 2000;

/** An event stream that nobody reads for this long is closed, so that an abandoned watch lets the process exit. */
const idleStreamTimeoutMs = 2000;

/** The last write to a session. `completion` resolves when it and all earlier writes have ended. */
interface LastWrite {
  completion: Promise<unknown>;
  deadline: number;
}

/** What an attempt may use. `isSlow` is set once an attempt of its call has taken over half of its time. */
interface AttemptLimits {
  timeoutMs: number;
  isSlow: boolean;
  slots: AttemptSlots;
}

/** The first page of a watch of a prefix comes with the stream of the others. */
type StreamResponse = pb.Response & { stream?: EventStream };

/** Sends each request to any node over HTTP, and that node forwards it to the leader. */
export class FetchTransport implements Transport {
  readonly canPipeline = false;
  readonly hashId = computeXxh64;
  readonly #binding = new ClusterBinding();
  readonly #endpoints: HttpEndpoint[];
  #endpointIndex: number;
  readonly #limit: InFlightLimit;
  readonly #slotPools = new AttemptSlotPools();
  readonly #calls = new Map<Call, Interruption>();
  readonly #subscriptions = new Set<Interruption>();
  readonly #lastWrites = new Map<string, LastWrite>();

  constructor(private readonly options: ClientOptions) {
    this.#endpoints = options.endpoints.map((url) => new HttpEndpoint(url, options, this.#binding));
    this.#endpointIndex = Math.floor(Math.random() * this.#endpoints.length);
    this.#limit = new InFlightLimit(options);
    trackPageLifecycle();
  }

  /** Returns once any endpoint has answered, and selects that one. */
  async connect(): Promise<this> {
    const { connectTimeoutMs = 5000 } = this.options;
    const deadline = performance.now() + connectTimeoutMs;
    const interruptions = this.#endpoints.map(() => new Interruption(deadline));
    const failures = new Map<HttpEndpoint, pb.Error>();
    const pings = interruptions.map(async (interruption, rank) => {
      const index = (this.#endpointIndex + rank) % this.#endpoints.length;
      const endpoint = this.#endpoints[index] as HttpEndpoint;
      if (rank > 0) await interruption.wait(rank * Math.min(hedgeDelayMs, connectTimeoutMs / 2 / interruptions.length));
      while (interruption.reason === undefined) {
        const result = await endpoint.exchange({ path: "ping", silenceTimeoutMs: connectTimeoutMs / 2 }, interruption);
        if (!("code" in result) || isAccessFailure(result)) return { index, result };
        // An earlier failure names the cause, which the last one before the deadline may not.
        if (!failures.has(endpoint)) failures.set(endpoint, result);
        await interruption.wait(hedgeDelayMs);
      }
      throw new Error("the endpoint has not answered");
    });
    const answer = await Promise.any(pings).catch(() => undefined);
    for (const interruption of interruptions) interruption.interrupt("an endpoint has answered");
    if (!answer) {
      const reasons = [...failures.values()].map(({ message }) => message).join("; ");
      throw new UnavailableError(`no endpoint is usable within connectTimeoutMs (${connectTimeoutMs}): ${reasons}`);
    }
    if ("code" in answer.result) throw convertFailure(answer.result);
    this.#endpointIndex = answer.index;
    return this;
  }

  execute(operation: pb.Operation, key: string, options: CallOptions, isWatch = false): Promise<StreamResponse> {
    const { timeoutMs = this.options.timeoutMs ?? defaultTimeoutMs, signal } = options;
    return new Promise((resolve, reject) => {
      const call = new Call(operation, { sessionId: key, hash: 0n }, timeoutMs, signal, resolve, reject);
      call.isWatch = isWatch;
      call.isWriterBatch = options.isWriterBatch === true;
      if (this.#limit.isFull) this.#releaseAbandonedCalls();
      this.#limit.admitCall(call);
      const interruption = new Interruption(call.deadline, signal);
      this.#calls.set(call, interruption);
      const previous = call.commitId === undefined ? undefined : this.#lastWrites.get(key);
      const completion = this.#runCall(call, interruption, previous).then(resolve, reject);
      if (call.commitId !== undefined) this.#recordWrite(key, { completion, deadline: call.deadline }, previous);
    });
  }

  /**
   * A session's first page is an ordinary read, which also gets the error after whatever has ended the event stream.
   * Where event streams do not work, as behind a proxy that buffers them, the watch is therefore a series of long polls.
   */
  subscribe(operation: pb.Operation, key: string, options: RequestOptions): Subscription {
    const { read } = operation;
    const interruption = new Interruption(Infinity, options.signal);
    this.#subscriptions.add(interruption);
    let stream: EventStream | undefined;
    const takeResponse = async () => {
      const request = read ? { read: { ...read, pushCredit: undefined } } : operation;
      const response = await this.execute(request, key, options, true);
      const page = response.read;
      stream = read && page && !page.hasMore ? this.#createSessionStream(read, page) : response.stream;
      return response;
    };
    const isInterrupted = () => interruption.reason !== undefined;
    const takePush = async () => {
      if (!stream || isInterrupted()) return undefined;
      const { endpoint, isClosed } = stream;
      const body = await stream.readPage(interruption);
      if (!("code" in body)) return decodeResult(read ? "read" : "watchPrefix", body);
      // A stream without any input may only be buffered by a proxy.
      const isBroken = body.code === pb.ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN && stream.hasInput && !isClosed;
      if (isBroken && !isInterrupted()) this.#leaveEndpoint(endpoint);
      return undefined;
    };
    let pageCount = 0;
    return {
      needsLongPoll: true,
      async takePage() {
        const page = await (pageCount++ === 0 ? takeResponse() : takePush());
        if (stream?.isOpen) interruption.startStep(idleStreamTimeoutMs, () => stream?.close());
        return page;
      },
      cancel: () => {
        stream?.close();
        interruption.dispose();
        this.#subscriptions.delete(interruption);
      },
    };
  }

  async list({ prefix = "", cursor = "", limit = 0, order, ...options }: ListOptions): Promise<SessionList> {
    const list = { prefix, cursor, limit, isRecent: order === "recent" };
    return getResult(await this.execute({ list }, prefix, options), "list");
  }

  async flush(sessionId = "", options: RequestOptions): Promise<void> {
    await this.execute({ flush: { sessionId } }, sessionId, options);
  }

  close(): void {
    this.#limit.isClosed = true;
    for (const task of [...this.#calls.values(), ...this.#subscriptions]) task.interrupt(closedReason);
  }

  get #endpoint(): HttpEndpoint {
    return this.#endpoints[this.#endpointIndex] as HttpEndpoint;
  }

  #leaveEndpoint(failed: HttpEndpoint): void {
    if (this.#endpoint === failed) this.#endpointIndex = (this.#endpointIndex + 1) % this.#endpoints.length;
  }

  #createSessionStream(read: pb.ReadRequest, page: Page): EventStream {
    const parameters = {
      session_id: read.sessionId,
      cursor: createCursorFormatter(computeXxh64(read.sessionId))(page),
      with_commit_times: read.withCommitTimes,
      with_metadata: read.withMetadata,
      with_truncations: read.withTruncations,
    };
    return new EventStream(this.#endpoint, parameters, maxAttemptTimeoutMs);
  }

  /** HTTP requests can overtake each other, so a write is sent only after the earlier ones to its session have ended. */
  #recordWrite(sessionId: string, write: LastWrite, previous: LastWrite | undefined): void {
    if (previous && previous.deadline > performance.now()) {
      write.completion = Promise.all([write.completion, previous.completion]);
      write.deadline = Math.max(write.deadline, previous.deadline);
    }
    this.#lastWrites.set(sessionId, write);
    void write.completion.then(() => this.#lastWrites.get(sessionId) === write && this.#lastWrites.delete(sessionId));
  }

  /** An edge runtime never continues the calls of a request that it has canceled. */
  #releaseAbandonedCalls(): void {
    const now = performance.now();
    for (const call of this.#calls.keys()) if (call.deadline < now) this.#releaseCall(call);
  }

  #releaseCall(call: Call): void {
    if (this.#calls.delete(call)) this.#limit.releaseCall(call);
  }

  async #runCall(call: Call, interruption: Interruption, previous: LastWrite | undefined): Promise<pb.Response> {
    const limits: AttemptLimits = {
      timeoutMs: Math.min(Math.max(call.timeoutMs / 4, minAttemptTimeoutMs), maxAttemptTimeoutMs),
      isSlow: false,
      slots: this.#slotPools.getSlots(call.trafficClass, false),
    };
    try {
      if (previous) await interruption.wait(previous.deadline - performance.now(), previous.completion);
      for (;;) {
        if (!call.operation.read?.waitMs) await limits.slots.acquireSlot(interruption);
        if (interruption.reason !== undefined) throw call.createInterruptionError(interruption.reason);
        const startTime = performance.now();
        const result = await this.#runAttempt(call, interruption, limits);
        limits.slots.releaseSlot(interruption);
        if (!("code" in result)) return result;
        call.mayBeRepeated ||= mayHideAppliedRequest(call, result);
        const delayMs = call.recordFailure(result, true, this.options.failOnBufferFull);
        if (delayMs === undefined) throw call.createError(result);
        call.lastFailure = result;
        if (call.isWatch) interruption.deadline = call.endWait();
        // The request may be slow on every node, as a flush is.
        if (performance.now() - startTime > limits.timeoutMs / 2) {
          limits.timeoutMs *= 2;
          limits.isSlow = true;
          limits.slots = this.#slotPools.getSlots(call.trafficClass, true);
        }
        const hasTime = call.deadline - performance.now() > delayMs + minAttemptDurationMs;
        await interruption.wait(hasTime ? delayMs : Infinity);
      }
    } finally {
      limits.slots.releaseSlot(interruption);
      interruption.dispose();
      this.#releaseCall(call);
    }
  }

  async #runAttempt(call: Call, interruption: Interruption, limits: AttemptLimits): Promise<pb.Response | pb.Error> {
    const endpoint = this.#endpoint;
    const { watchPrefix } = call.operation;
    const result = await (watchPrefix
      ? startPrefixStream(endpoint, watchPrefix, interruption, limits.timeoutMs)
      : postOperation(endpoint, call, interruption, limits, this.#endpoints.length > 1));
    if (!("code" in result)) return result;
    const { lastCluster } = endpoint;
    if (this.#binding.isRestore(lastCluster)) await interruption.wait(Infinity, this.#followRestore(lastCluster));
    if (isLeaderFailure(result) && interruption.reason === undefined) this.#leaveEndpoint(endpoint);
    if (result.code === pb.ErrorCode.ERROR_CODE_NOT_LEADER) return createFailure(result.message);
    // HTTP does not carry the age of a call, so a late replay can be that of this call's own earlier attempt.
    if (result.code === pb.ErrorCode.ERROR_CODE_COMMIT_ID_REUSED) result.isExpired = false;
    return result;
  }

  /** Binds the client to `restore`, unless an endpoint answers for its cluster. */
  async #followRestore(restore: string): Promise<void> {
    const { cluster } = this.#binding;
    const interruptions = this.#endpoints.map(() => new Interruption(Infinity));
    const pings = this.#endpoints.map(async (endpoint, index) => {
      const request = { path: "ping", silenceTimeoutMs: maxAttemptTimeoutMs };
      const result = await endpoint.exchange(request, interruptions[index] as Interruption);
      if ("code" in result && !isAccessFailure(result)) throw convertFailure(result);
    });
    await Promise.any(pings).catch(() => {
      if (this.#binding.cluster === cluster) this.#binding.cluster = restore;
    });
    for (const interruption of interruptions) interruption.interrupt("an endpoint has answered");
  }
}

/**
 * A browser or a proxy can send a request again if its connection closes without a response, and returns only the
 * second response. Most errors follow the node's search for the commit ID or sequence, and so still cover the first request.
 */
function mayHideAppliedRequest({ commitId }: Call, failure: pb.Error): boolean {
  if (commitId === undefined || "isUnsent" in failure) return false;
  const isSequenceForgotten = failure.code === pb.ErrorCode.ERROR_CODE_WRITER_FENCED && commitId === "";
  return isSequenceForgotten || isLeaderFailure(failure) || isBackpressure(failure);
}

async function postOperation(
  endpoint: HttpEndpoint,
  call: Call,
  interruption: Interruption,
  { timeoutMs, isSlow, slots }: AttemptLimits,
  hasOtherEndpoints: boolean,
): Promise<pb.Response | pb.Error> {
  const now = performance.now();
  const waitMs = call.updateWait(now);
  const { name, body } = encodeOperation(call.operation, call.size);
  const request: HttpRequest = {
    path: name === "deletePrefix" ? "delete_prefix" : name,
    body,
    // The node gives up before the client does, because only its refusal proves that a write had no effect.
    nodeTimeoutMs: roundDuration(waitMs + Math.min(timeoutMs, 0.8 * (call.deadline - now - waitMs))),
    silenceTimeoutMs: waitMs + 1.25 * timeoutMs + body.length / minUploadBytesPerMs,
  };
  if (call.trafficClass === "largeWrites") {
    const upload = {
      size: body.length,
      getUploadCount: () => slots.attemptCount,
      responseTimeoutMs: 1.25 * timeoutMs,
      // A busy link can delay the ping too, so that ends only one attempt of a call.
      pingedEndpoint: hasOtherEndpoints && !isSlow ? endpoint : undefined,
    };
    request.waitForTimeout = (task) => waitForUploadTimeout(upload, task);
  }
  const result = await endpoint.exchange(request, interruption);
  return "code" in result ? result : decodeResult(name, result);
}

async function startPrefixStream(
  endpoint: HttpEndpoint,
  { prefix, cursor, skipExisting }: pb.WatchPrefixRequest,
  interruption: Interruption,
  timeoutMs: number,
): Promise<StreamResponse | pb.Error> {
  const stream = new EventStream(endpoint, { prefix, cursor, skip_existing: skipExisting }, timeoutMs);
  const result = await stream.readPage(interruption);
  return "code" in result ? result : { ...decodeResult("watchPrefix", result), stream };
}
