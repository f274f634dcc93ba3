// Provides the global Buffer in the build for browsers and edge runtimes.
import { Buffer as PortableBuffer } from "buffer/index.js";

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

const isUtf8 = (encoding?: string) => encoding === undefined || encoding === "utf8";

/**
 * The package converts text in JavaScript, through arrays of numbers. The runtime's own functions replace the
 * conversions that every message takes, which journal/typescript-over-fetch.md measures.
 */
function createBufferClass(): typeof PortableBuffer {
  /* eslint-disable @typescript-eslint/unbound-method -- Each is called with its `this`. */
  const { byteLength, prototype } = PortableBuffer;
  const { toString, write } = prototype;
  /* eslint-enable @typescript-eslint/unbound-method */
  prototype.toString = function (encoding, start, end) {
    if (!isUtf8(encoding) || start !== undefined || end !== undefined) return toString.call(this, encoding, start, end);
    return decoder.decode(this);
  };
  prototype.write = function (text, offset, length, encoding) {
    const isInBounds = offset !== undefined && length !== undefined && offset >= 0 && offset + length <= this.length;
    if (isInBounds && encoding === "utf8") {
      return encoder.encodeInto(text, new Uint8Array(this.buffer, this.byteOffset + offset, length)).written;
    }
    if (!isInBounds || encoding !== "latin1" || length !== text.length) {
      return write.call(this, text, offset, length, encoding);
    }
    for (let index = 0; index < length; index++) this[offset + index] = text.charCodeAt(index);
    return length;
  };
  PortableBuffer.byteLength = (value, encoding) => {
    if (typeof value !== "string" || !isUtf8(encoding)) return byteLength(value, encoding);
    return /[^\0-\x7f]/.test(value) ? encoder.encode(value).length : value.length;
  };
  return PortableBuffer;
}

export const Buffer = (globalThis as { Buffer?: unknown }).Buffer ?? createBufferClass();
