import { createParser, type EventSourceMessage } from "eventsource-parser";
import { createBodyReader, type HttpEndpoint } from "./http-endpoint.js";
import type { Interruption } from "./interruption.js";
import { abortWhenPageHides, waitWhilePageIsHidden } from "./page-lifecycle.js";
import { createFailure, pb, wrapBytes } from "./wire.js";

/** A node sends a comment every 10 s. */
const silenceTimeoutMs = 25_000;

/** The Buffer of a browser decodes in JavaScript, and Node.js 20 lacks the standard function. */
function decodeBase64(text: string): Buffer {
  const { fromBase64 } = Uint8Array as { fromBase64?: (text: string) => Uint8Array };
  return fromBase64 ? wrapBytes(fromBase64(text)) : Buffer.from(text, "base64");
}

/** One `GET /v1/watch`. It reads only while its consumer waits, so a slow consumer needs no queue. */
export class EventStream {
  readonly #path: string;
  readonly #controller = new AbortController();
  readonly #decoder = new TextDecoder();
  readonly #events: EventSourceMessage[] = [];
  readonly #parser = createParser({ onEvent: (event) => this.#events.push(event) });
  #readChunk: (() => Promise<Uint8Array | undefined>) | undefined;
  #hasInput = false;

  /** `startTimeoutMs` bounds the wait for the first byte, which a node sends at once. */
  constructor(
    readonly endpoint: HttpEndpoint,
    parameters: Record<string, string | boolean | undefined>,
    private readonly startTimeoutMs: number,
  ) {
    const query = new URLSearchParams({ encoding: "protobuf" });
    for (const [name, value] of Object.entries(parameters)) if (value || name === "prefix") query.set(name, `${value}`);
    this.#path = `watch?${query.toString()}`;
  }

  get isOpen(): boolean {
    return this.#readChunk !== undefined && !this.isClosed;
  }

  get hasInput(): boolean {
    return this.#hasInput;
  }

  get isClosed(): boolean {
    return this.#controller.signal.aborted;
  }

  /** Returns the next encoded page, or else the reason why the stream has ended. */
  async readPage(interruption: Interruption): Promise<Buffer | pb.Error> {
    const result = await this.#readEvent(interruption).catch((error: unknown) =>
      this.endpoint.convertNetworkError(error, this.#controller.signal),
    );
    interruption.finishStep();
    if (!("code" in result)) return result;
    this.close();
    // The watch's next request would take a connection again.
    await waitWhilePageIsHidden(interruption);
    return result;
  }

  close(): void {
    this.#controller.abort();
  }

  async #readEvent(interruption: Interruption): Promise<Buffer | pb.Error> {
    await waitWhilePageIsHidden(interruption);
    for (;;) {
      const event = this.#events.shift();
      if (event) return event.event === undefined ? decodeBase64(event.data) : this.#convertEnd(event);
      interruption.startStep(this.#hasInput ? silenceTimeoutMs : this.startTimeoutMs, () => this.close());
      if (!this.#readChunk) {
        abortWhenPageHides(this.#controller);
        const response = await this.endpoint.sendRequest({ path: this.#path }, this.#controller.signal);
        if (!response.headers.get("Content-Type")?.startsWith("text/event-stream") || !response.body) {
          return this.endpoint.convertFailure(response, Buffer.from(await response.arrayBuffer()));
        }
        this.#readChunk = createBodyReader(response, this.#controller.signal);
      }
      const value = await this.#readChunk();
      if (!value) return createFailure(`${this.endpoint.url} has ended the event stream`);
      this.#hasInput = true;
      this.#parser.feed(this.#decoder.decode(value, { stream: true }));
    }
  }

  #convertEnd({ event, data }: EventSourceMessage): pb.Error {
    if (event !== "failure") return createFailure(`${this.endpoint.url} has ended the event stream with ${event}`);
    const { error } = JSON.parse(data) as { error: { code: string; message: string; retry_after_ms: number } };
    const code = pb.ErrorCode[`ERROR_CODE_${error.code.toUpperCase()}` as keyof typeof pb.ErrorCode];
    return { ...createFailure(error.message, code), retryAfterMs: error.retry_after_ms };
  }
}
