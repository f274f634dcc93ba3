import { type ClusterBinding, clusterHeader } from "./cluster-binding.js";
import { decodeFailure } from "./decoding.js";
import { Interruption } from "./interruption.js";
import type { ClientOptions } from "./types.js";
import { parseToken } from "./validation.js";
import { createFailure, pb } from "./wire.js";

const protobufType = "application/protobuf";

/** A proxy gives these statuses without having forwarded the request. */
const proxyRefusalCodes: Record<number, pb.ErrorCode | undefined> = {
  401: pb.ErrorCode.ERROR_CODE_UNAUTHENTICATED,
  403: pb.ErrorCode.ERROR_CODE_PERMISSION_DENIED,
  413: pb.ErrorCode.ERROR_CODE_TOO_LARGE,
};

/** The failure of a request that has certainly not left this machine. */
export interface UnsentFailure extends pb.Error {
  isUnsent: true;
}

/** Next.js can cache even a POST. With an old compatibility date, workerd refuses the option, and caches no POST. */
function getCacheOption(): RequestInit {
  const option = { cache: "no-store" } as RequestInit;
  try {
    new Request("http://localhost/", option);
    return option;
  } catch {
    return {};
  }
}

export interface HttpRequest {
  /** The part of the URL after `/v1/`. */
  path: string;
  /** Selects POST. */
  body?: Uint8Array;
  /** The time in which the node must answer. */
  nodeTimeoutMs?: number;
  /** The longest wait for the first byte of the response, and for each later one. */
  silenceTimeoutMs: number;
  /** Replaces that bound for the first byte. It must also resolve when its `task` is interrupted. */
  waitForTimeout?: (task: Interruption) => Promise<void>;
}

/** The base URL of a node's HTTP port, or of a proxy for it. */
export class HttpEndpoint {
  readonly url: string;
  /** The cluster that the last response has named. */
  lastCluster: string | undefined;
  readonly #cacheOption = getCacheOption();
  readonly #authorization: Record<string, string>;
  readonly #fetch: ClientOptions["fetch"];

  constructor(
    url: string,
    options: ClientOptions,
    private readonly binding: ClusterBinding,
  ) {
    this.url = url.replace(/\/+$/, "");
    const token = parseToken(options.token);
    this.#authorization = token === "" ? {} : { Authorization: `Bearer ${token}` };
    this.#fetch = options.fetch;
  }

  /** Returns the node's response, or a failure. That is OUTCOME_UNKNOWN if the request may have reached a node. */
  async exchange(request: HttpRequest, interruption: Interruption): Promise<Buffer | pb.Error> {
    const controller = new AbortController();
    const restartTimeout = () => interruption.startStep(request.silenceTimeoutMs, () => controller.abort());
    const monitor = request.waitForTimeout && new Interruption(Infinity);
    try {
      interruption.startStep(monitor ? Infinity : request.silenceTimeoutMs, () => controller.abort());
      if (monitor) void request.waitForTimeout?.(monitor).then(() => monitor.reason ?? controller.abort());
      const response = await this.sendRequest(request, controller.signal).finally(() => {
        monitor?.interrupt("the upload has ended");
      });
      const chunks: Uint8Array[] = [];
      for (const readChunk = createBodyReader(response, controller.signal); ;) {
        restartTimeout();
        const chunk = await readChunk();
        if (!chunk) break;
        chunks.push(chunk);
      }
      const body = Buffer.concat(chunks);
      const isResult = response.ok && response.headers.get("Content-Type") === protobufType;
      return isResult ? body : this.convertFailure(response, body);
    } catch (error) {
      return this.convertNetworkError(error, controller.signal);
    } finally {
      interruption.finishStep();
    }
  }

  async sendRequest(
    { path, body, nodeTimeoutMs }: Omit<HttpRequest, "silenceTimeoutMs">,
    signal: AbortSignal,
  ): Promise<Response> {
    const headers: Record<string, string> = { ...this.#authorization, "Content-Type": protobufType };
    if (nodeTimeoutMs !== undefined) headers["Qcommit-Timeout-Ms"] = String(nodeTimeoutMs);
    if (this.binding.cluster !== undefined) headers[clusterHeader] = this.binding.cluster;
    // A browser's fetch fails if it is called as a method of another object.
    const sendRequest = this.#fetch ?? fetch;
    // A redirect could turn a POST into a GET.
    const init = { method: body ? "POST" : "GET", headers, body, signal, redirect: "manual" as const };
    this.lastCluster = undefined;
    const response = await sendRequest(`${this.url}/v1/${path}`, { ...init, ...this.#cacheOption });
    this.lastCluster = response.headers.get(clusterHeader) ?? undefined;
    if (response.ok) this.binding.cluster ??= this.lastCluster;
    return response;
  }

  convertFailure({ status, ok, headers }: Response, body: Buffer): pb.Error {
    if (!ok && headers.get("Content-Type") === protobufType) return decodeFailure(body);
    const text = JSON.stringify(body.toString("utf8", 0, 200));
    const message = `${this.url}: the response has status ${status}, and is not that of a node of release 0.5 or later`;
    return createFailure(`${message}: ${text}`, proxyRefusalCodes[status] ?? pb.ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN);
  }

  convertNetworkError(error: unknown, signal: AbortSignal): pb.Error | UnsentFailure {
    if (signal.aborted) return createFailure(`no response from ${this.url}`, pb.ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN);
    // Only Node.js reports the step that has failed. A browser does not even distinguish a refused origin.
    const { cause } = error as { cause?: NodeJS.ErrnoException };
    const isUnsent = cause?.code === "ECONNREFUSED" || cause?.syscall === "getaddrinfo";
    const advice = "location" in globalThis ? " (if the node is reachable, check its --allowed-origins)" : "";
    const message = `${this.url}: ${cause?.message || cause?.code || String(error)}${advice}`;
    if (isUnsent) return { ...createFailure(message), isUnsent };
    return createFailure(message, pb.ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN);
  }
}

/** Returns a function that reads the next chunk, or undefined at the end. It fails once `signal` is aborted. */
export function createBodyReader(response: Response, signal: AbortSignal): () => Promise<Uint8Array | undefined> {
  const reader = response.body?.getReader() as ReadableStreamDefaultReader<Uint8Array> | undefined;
  let isRead = false;
  // The fetch of React Native and of other polyfills has no body stream.
  const readWholeBody = async () => {
    if (isRead) return undefined;
    isRead = true;
    return new Uint8Array(await response.arrayBuffer());
  };
  // In Node.js, the abort of a completely received body neither fails nor ends its reads.
  signal.addEventListener("abort", () => void reader?.cancel().catch(() => undefined));
  return async () => {
    signal.throwIfAborted();
    const chunk = reader ? (await reader.read()).value : await readWholeBody();
    signal.throwIfAborted();
    return chunk;
  };
}
