import type { Message } from "./types.js";
import { maxCommitSize, maxMessageCount } from "./validation.js";

export function fitsInCommit(messages: Message[]): boolean {
  const size = messages.reduce((sum, message) => sum + Buffer.byteLength(message), 0);
  return messages.length <= maxMessageCount && size <= maxCommitSize;
}

/** Divides `messages` into the fewest commits, and at least one. */
export function splitCommits(messages: string[]): string[][] {
  let commit: string[] = [];
  const commits = [commit];
  let commitSize = 0;
  for (const message of messages) {
    const size = Buffer.byteLength(message);
    if (commit.length === maxMessageCount || (commit.length > 0 && commitSize + size > maxCommitSize)) {
      commit = [];
      commits.push(commit);
      commitSize = 0;
    }
    commit.push(message);
    commitSize += size;
  }
  return commits;
}
