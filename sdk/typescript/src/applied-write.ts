import { OutcomeUnknownError } from "./errors.js";

/** Runs the requests that follow a write's deciding commit. Any other error would claim that it had no effect. */
export async function finishWrite<Result>(sessionId: string, requests: () => Promise<Result>): Promise<Result> {
  try {
    return await requests();
  } catch (cause) {
    if (cause instanceof OutcomeUnknownError) throw cause;
    const message = `a write to session ${JSON.stringify(sessionId)} may have taken effect: ${String(cause)}`;
    throw new OutcomeUnknownError(message, "", { cause });
  }
}
