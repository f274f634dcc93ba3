// The order of a thread's checkpoints.
//
// LangGraph orders checkpoints by their IDs, which come from the workers' clocks. A worker with a slow clock would then
// store checkpoints that precede the state from which it has computed them. So the position of a checkpoint is its ID,
// preceded by the greater IDs in the position of what it must follow. With synchronized clocks, it is only the ID.
// The writer fixes a position, so it does not depend on the order in which checkpoints are stored or copied.
import type { Checkpoint } from "@langchain/langgraph-checkpoint";

/** Checkpoint IDs in descending order. Positions are compared lexicographically. */
export type Position = readonly string[];

/** A returned checkpoint has `qcommit_follows` if its position is more than its ID, so that a copy gets the same one. */
export type PositionedCheckpoint = Checkpoint & { qcommit_follows?: Position };

/** Returns a negative number if `a` precedes `b`. */
export function comparePositions(a: Position, b: Position): number {
  for (const [index, checkpointId] of a.entries()) {
    if (checkpointId !== b[index]) return checkpointId > (b[index] ?? "") ? 1 : -1;
  }
  return a.length - b.length;
}

export function findLastPosition(positions: Position[]): Position {
  return positions.reduce((a, b) => (comparePositions(a, b) > 0 ? a : b), []);
}

/** Returns the least position that ends with `checkpointId` and precedes none of `lowerBounds`. */
export function createPosition(lowerBounds: Position[], checkpointId: string): Position {
  const bound = findLastPosition(lowerBounds);
  // Checkpoints of two namespaces can have one ID.
  return bound.at(-1) === checkpointId ? bound : [...bound.filter((otherId) => otherId >= checkpointId), checkpointId];
}
