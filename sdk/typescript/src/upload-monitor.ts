import type { HttpEndpoint } from "./http-endpoint.js";
import type { Interruption } from "./interruption.js";
import { pb } from "./wire.js";

/** `fetch` reports no progress of an upload, so an attempt gets the time of one at this rate. */
export const minUploadBytesPerMs = 128;

export interface Upload {
  size: number;
  /** Returns the number of large writes that share the link, this one included. */
  getUploadCount: () => number;
  /** The time for the response after the upload, and for that of a ping. */
  responseTimeoutMs: number;
  /** Unless it is undefined, the attempt also ends when this endpoint does not answer a ping. */
  pingedEndpoint: HttpEndpoint | undefined;
}

/** Resolves when an attempt of a large write is to be abandoned, or when `task` is interrupted. */
export async function waitForUploadTimeout(upload: Upload, task: Interruption): Promise<void> {
  const { size, responseTimeoutMs, pingedEndpoint } = upload;
  const startTime = performance.now();
  let maxUploadCount = 1;
  for (let delayMs = responseTimeoutMs; ;) {
    await task.wait(delayMs);
    maxUploadCount = Math.max(maxUploadCount, upload.getUploadCount());
    const deadline = startTime + responseTimeoutMs + (size * maxUploadCount) / minUploadBytesPerMs;
    if (task.reason !== undefined || performance.now() >= deadline) return;
    const answer = await pingedEndpoint?.exchange({ path: "ping", silenceTimeoutMs: responseTimeoutMs }, task);
    if (answer && "code" in answer && answer.code === pb.ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN) return;
    delayMs = Math.min(responseTimeoutMs, deadline - performance.now());
  }
}
