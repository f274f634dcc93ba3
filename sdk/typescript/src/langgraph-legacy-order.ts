// Decodes the order of the checkpoints that the SDKs of release 0.4.0 and earlier stored, which have no `follows`.
//
// These rules are part of the stored format: a change would open an existing thread at another checkpoint. The order is
// that of the log, with three exceptions:
//
// 1. A parent that is stored after its child precedes everything that was stored before it.
// 2. A checkpoint precedes its `successorId`.
// 3. A range of checkpoints with `mayBeCopy` is reversed if it was copied newest first.
import { CopyOrder, sequenceDenominator } from "./langgraph-legacy-copies.js";
import type { CheckpointRecord } from "./langgraph-log.js";
import { comparePositions, createPosition, findLastPosition, type Position } from "./langgraph-order.js";

export interface LegacyRecord extends CheckpointRecord {
  mayBeCopy?: true;
  /** The namespace and ID of the next newer checkpoint in the listing that it came from. Empty for the first one. */
  listedAfter?: string[];
}

export interface LoggedCheckpoint {
  record: LegacyRecord;
  /** Counts the checkpoints and writes, from 1. */
  recordNumber: number;
}

const createKey = (...parts: string[]) => JSON.stringify(parts);

/** Returns positions with the stored order in each namespace. They are only the IDs if those have that order. */
export function decodePositions(entries: LoggedCheckpoint[]): [CheckpointRecord, Position][] {
  const lastPositions = new Map<string, Position>();
  let lowerBound: Position = [];
  return sortCheckpoints(entries).map((record) => {
    const { namespace, checkpointId, follows } = record;
    const previous = lastPositions.get(namespace) ?? [];
    if (!follows && comparePositions(createPosition([lowerBound], checkpointId), previous) < 0) {
      lowerBound = findLastPosition([...lastPositions.values()]);
    }
    const position = follows ? [...follows, checkpointId] : createPosition([lowerBound], checkpointId);
    lastPositions.set(namespace, findLastPosition([previous, position]));
    return [record, position];
  });
}

function sortCheckpoints(entries: LoggedCheckpoint[]): CheckpointRecord[] {
  // Unlike `stored`, this includes the parents that are not stored.
  const numbers = new Map<string, number>();
  const stored = new Map<string, CheckpointRecord>();
  const [prunedIds, copyOrder] = [new Set<string>(), new CopyOrder()];
  for (const { record, recordNumber } of entries) {
    const { namespace, checkpointId, parentId, successorId } = record;
    const [key, parentKey] = [createKey(namespace, checkpointId), createKey(namespace, parentId ?? "")];
    const isNew = !stored.has(key);
    if (!numbers.has(key)) {
      const successorNumber = successorId && numbers.get(createKey(namespace, successorId));
      numbers.set(key, successorNumber ? successorNumber - 1 + recordNumber / sequenceDenominator : recordNumber);
    } else if (isNew) {
      numbers.set(key, -recordNumber);
    }
    stored.set(key, record);
    for (const prunedId of record.prunedIds ?? []) prunedIds.add(prunedId);
    const isParentPruned = prunedIds.has(parentId ?? "");
    if (parentId !== undefined && !isParentPruned && !numbers.has(parentKey)) numbers.set(parentKey, -recordNumber);
    if (!isNew || !record.mayBeCopy) continue;
    const listedAfter = record.listedAfter && createKey(...record.listedAfter);
    const copied = { key, checkpointId, logPosition: recordNumber, listedAfter };
    const changedNumbers = copyOrder.addCheckpoint(
      copied,
      parentId && parentKey,
      isParentPruned || stored.has(parentKey),
    );
    for (const entry of changedNumbers) numbers.set(...entry);
  }
  return [...stored].sort(([a], [b]) => (numbers.get(a) ?? 0) - (numbers.get(b) ?? 0)).map(([, record]) => record);
}
