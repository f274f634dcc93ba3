// The text form of a position in a session, which all SDKs, the command line and the HTTP API share.
import { InvalidArgumentError } from "./errors.js";
import type { Page } from "./types.js";

export function formatCursor(sessionHash: bigint, page: Page): string {
  const cursor = `w1-${sessionHash.toString(16).padStart(16, "0")}-${page.rewriteVersion}-${page.nextIndex}`;
  return page.clusterId ? `${cursor}-${page.clusterId}` : cursor;
}

type Position = Pick<Page, "rewriteVersion" | "clusterId"> & { fromIndex: number };

export function parseCursor(sessionHash: bigint, cursor: string): Position {
  const match = /^w1-([0-9a-f]{16})-(0(?=-0)|[1-9]\d{0,15})-(0|[1-9]\d{0,15})(?:-([0-9a-f]{16}))?$/.exec(cursor);
  const quoted = JSON.stringify(cursor.slice(0, 100));
  if (!match) throw new InvalidArgumentError(`cursor is ${quoted}; expected the cursor of a watch`);
  if (BigInt(`0x${match[1]}`) !== sessionHash) {
    throw new InvalidArgumentError(`cursor ${quoted} belongs to another session`);
  }
  return { rewriteVersion: Number(match[2]), fromIndex: Number(match[3]), clusterId: match[4] };
}
