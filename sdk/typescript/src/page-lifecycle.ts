// A page in a browser's back/forward cache keeps its connections, of which an HTTP/1.1 origin has only six.
import type { Interruption } from "./interruption.js";

/** It is undefined outside a browser's page. */
const page = "onpagehide" in globalThis ? (globalThis as unknown as EventTarget) : undefined;
/** Set between `pagehide` and `pageshow`. */
let reappearance: Promise<void> | undefined;

function recordHiding(): void {
  reappearance ??= new Promise((resolve) => {
    const recordShowing = () => resolve((reappearance = undefined));
    page?.addEventListener("pageshow", recordShowing, { once: true });
  });
}

/** Must precede the other functions. Further calls have no effect. */
export function trackPageLifecycle(): void {
  page?.addEventListener("pagehide", recordHiding);
}

export function abortWhenPageHides(controller: AbortController): void {
  page?.addEventListener("pagehide", () => controller.abort(), { signal: controller.signal });
}

/** Resolves once the user has returned to the page, if that is in the cache, or when `task` is interrupted. */
export async function waitWhilePageIsHidden(task: Interruption): Promise<void> {
  if (reappearance) await task.wait(Infinity, reappearance);
}
