import type { Socket } from "node:net";
import type { SecureContext } from "node:tls";
import { decodeBatch } from "./decoding.js";
import { encodeBatch, encodeWatches } from "./encoding.js";
import { FrameReader, magic } from "./frames.js";
import { createFailure, isAccessFailure, type pb } from "./wire.js";
import { acquireBuffer, releaseBuffer } from "./write-buffers.js";

// An import declaration would also load the lazy exports of a built-in module, which takes milliseconds.
const net = process.getBuiltinModule("node:net");
export const loadTls = () => process.getBuiltinModule("node:tls");

const handshakeAdvice = "the server is not a qcommit node, has another TLS setting, or is at its connection limit";

/** One IP address of the `host` in a node's `address`. */
export interface Target {
  address: string;
  host: string;
  port: number;
  ipAddress: string;
}

export interface StreamHandler {
  /** The first batch is the answer to the Hello. */
  handleBatch(batch: pb.ResponseBatch): void;
  /** Called at most once, and not after `BatchStream.close`. */
  close(failure: pb.Error): void;
}

/** One connection of the framed protocol. It does not keep the process alive. */
export class BatchStream {
  /** Set by every read, so that a large frame on a slow network does not count as silence. */
  hasNewInput = false;
  #socket = new net.Socket();
  #state: "connecting" | "handshake" | "open" | "closed" = "connecting";

  constructor(
    private readonly target: Target,
    private readonly handler: StreamHandler,
    hello: Uint8Array,
    secureContext: SecureContext | undefined,
  ) {
    const startHandshake = () => {
      this.#state = "handshake";
      if (secureContext) this.#socket.write(magic, () => this.#startTls(target.host, secureContext, hello));
      else this.#sendHello(Buffer.concat([magic, hello]));
    };
    this.#useSocket(this.#socket);
    try {
      this.#socket.setNoDelay().connect({ host: target.ipAddress, port: target.port }, startHandshake);
    } catch (error) {
      // A port above 65,535 fails synchronously.
      this.#socket.destroy(error as Error);
    }
  }

  /** Whether the operating system has yet to accept an earlier batch. */
  get isWriting(): boolean {
    return this.#socket.writableLength > 0;
  }

  /** `size` estimates the encoded size. Calls `onWritten` once the operating system has accepted the batch. */
  writeBatch(requests: readonly pb.Request[], size: number, onWritten: () => void): void {
    const buffer = acquireBuffer(size);
    this.#socket.write(encodeBatch(requests, buffer), () => {
      if (isDeferred) releaseBuffer(buffer);
      onWritten();
    });
    const isDeferred = this.isWriting;
    if (!isDeferred) releaseBuffer(buffer);
  }

  writeWatches(watches: pb.WatchedRoutes, canceledIds: readonly number[], onWritten: () => void): void {
    this.#socket.write(encodeWatches(watches, canceledIds), onWritten);
  }

  close(): void {
    this.#state = "closed";
    this.#socket.destroy();
  }

  #useSocket(socket: Socket): void {
    this.#socket = socket.unref();
    socket.on("error", (error) => this.#handleError(error));
    socket.on("end", () => this.#handleError(new Error("the node closed the connection")));
  }

  #startTls(host: string, secureContext: SecureContext, hello: Uint8Array): void {
    if (!this.#socket.writable) return;
    // An IP address is not a valid SNI name. The certificate is still verified against host.
    const servername = net.isIP(host) ? undefined : host;
    const options = { socket: this.#socket, host, servername, secureContext, rejectUnauthorized: true };
    this.#useSocket(loadTls().connect(options, () => this.#sendHello(hello)));
  }

  #sendHello(hello: Uint8Array): void {
    const reader = new FrameReader((message) => this.#handleBatch(decodeBatch(message)));
    this.#socket.write(hello);
    this.#socket.on("data", (chunk) => {
      this.hasNewInput = true;
      try {
        reader.addChunk(chunk);
      } catch (error) {
        this.#handleError(error as Error);
      }
    });
  }

  #handleBatch(batch: pb.ResponseBatch): void {
    if (batch.error) {
      // Any other code describes the connection, and must not end the retries of its requests.
      this.#fail(batch.error.message, isAccessFailure(batch.error) ? batch.error.code : undefined);
    } else if (this.#state !== "closed") {
      this.#state = "open";
      this.handler.handleBatch(batch);
    }
  }

  #handleError(error: Error): void {
    const reason = error.message;
    const isCertificateRefused = "authorizationError" in this.#socket && Boolean(this.#socket.authorizationError);
    const hasUnknownCause = this.#state === "handshake" && !isCertificateRefused;
    this.#fail(hasUnknownCause ? `the handshake failed (${reason.trim()}): ${handshakeAdvice}` : reason);
  }

  #fail(reason: string, code?: pb.ErrorCode): void {
    if (this.#state === "closed") return;
    this.close();
    this.handler.close(createFailure(`${this.target.address}: ${reason}`, code));
  }
}
