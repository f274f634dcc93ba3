// The text form of a position in a session, which all SDKs, the command line and the HTTP API share.
import { InvalidArgumentError } from "./errors.js";
import type { Page } from "./types.js";

/** Returns a function that formats the position after a page of the session with `sessionHash`. */
export function createCursorFormatter(sessionHash: bigint): (page: Page) => string {
  const prefix = `w1-${sessionHash.toString(16).padStart(16, "0")}`;
  return ({ rewriteVersion, nextIndex, clusterId, knownVersion }) =>
    `${prefix}-${rewriteVersion}-${nextIndex}${clusterId ? `-${clusterId}` : ""}${knownVersion ? `-v${knownVersion}` : ""}`;
}

type Position = Pick<Page, "rewriteVersion" | "clusterId" | "knownVersion"> & { fromIndex: number };

export function parseCursor(sessionHash: bigint, cursor: string): Position {
  const match =
    /^w1-([0-9a-f]{16})-(0(?=-0)|[1-9]\d{0,15})-(0|[1-9]\d{0,15})(?:-([0-9a-f]{16}))?(?:-v([1-9]\d{0,15}))?$/.exec(
      cursor,
    );
  const quoted = JSON.stringify(cursor.slice(0, 100));
  if (!match) throw new InvalidArgumentError(`cursor is ${quoted}; expected the cursor of a watch`);
  if (BigInt(`0x${match[1]}`) !== sessionHash) {
    throw new InvalidArgumentError(`cursor ${quoted} belongs to another session`);
  }
  const knownVersion = match[5] === undefined ? undefined : Number(match[5]);
  return { rewriteVersion: Number(match[2]), fromIndex: Number(match[3]), clusterId: match[4], knownVersion };
}
