// The records that a new checkpoint needs. They are checked within the compare-and-swap that stores it.
import type { CheckpointMetadata } from "@langchain/langgraph-checkpoint";
import { findTruncatedChannel, getDeltaChannels, getWrittenChannels } from "./langgraph-deltas.js";
import type { Dependency, ThreadGuard } from "./langgraph-guard.js";
import type { ThreadLog } from "./langgraph-log.js";
import { comparePositions, createPosition, type Position, type PositionedCheckpoint } from "./langgraph-order.js";
import { getEnclosingIds, type ThreadReader } from "./langgraph-reader.js";
import type { GraphRun } from "./langgraph-run.js";

export interface NewCheckpoint {
  namespace: string;
  parentId: string | undefined;
  checkpoint: PositionedCheckpoint;
  metadata: CheckpointMetadata;
  /** The versions whose values an earlier checkpoint has stored. */
  inheritedVersions: [channel: string, version: string | number][];
  belongsToRun: boolean;
  /** It is an update or a fork whose `newVersions` omit a channel, unlike those of a copy. */
  updatesStoredState: boolean;
  /** It is the only one that its graph stores, at the end of a run with durability "exit". */
  endsRun: boolean;
}

/**
 * A `put` outside a run that has all its values can precede its parent, as in the copy of a listing. An update with
 * a `step` of 0 or less and no input cannot, because LangGraph has applied it to a checkpoint that it did not find.
 */
function canPrecedeParent({ belongsToRun, inheritedVersions, metadata, checkpoint }: NewCheckpoint): boolean {
  const lacksState =
    metadata.source === "update" && metadata.step <= 0 && !("__start__" in checkpoint.channel_versions);
  return !belongsToRun && inheritedVersions.length === 0 && !lacksState;
}

/** A checkpoint follows its parent, and all that its run or update can have read. A repeated `put` moves nothing. */
export function findPosition(log: ThreadLog, child: NewCheckpoint, run: GraphRun | undefined): Position {
  const { namespace, parentId = "", checkpoint } = child;
  const stored = log.getCheckpoint(namespace, checkpoint.id);
  if (stored) return log.getPosition(stored);
  const parent = log.getCheckpoint(namespace, parentId);
  const bounds = [checkpoint.qcommit_follows ?? [], log.getPosition(parent)];
  if (run) bounds.push(...run.findEnclosedPositions(namespace, checkpoint.id, child.endsRun ? undefined : parentId));
  if (child.belongsToRun || child.updatesStoredState) bounds.push(run?.order.startPosition ?? log.lastPosition);
  else if (child.metadata.source === "update" && parent) bounds.push(log.readPositions.get(parent) ?? []);
  return createPosition(bounds, checkpoint.id);
}

/** Reports whether a `put` outside a run stores a checkpoint after its child, or after one with a greater position. */
export function isUnordered(log: ThreadLog, child: NewCheckpoint, position: Position): boolean {
  const [{ namespace }, checkpointId] = [child, child.checkpoint.id];
  if (child.belongsToRun || log.getCheckpoint(namespace, checkpointId)) return false;
  return comparePositions(position, log.lastPosition) < 0 || log.isReferenced({ namespace, checkpointId });
}

export function hasInheritedValues(log: ThreadLog, { namespace, inheritedVersions }: NewCheckpoint): boolean {
  return inheritedVersions.every((entry) => log.getValue(namespace, ...entry)?.value);
}

export function getDependencies(log: ThreadLog, guard: ThreadGuard, child: NewCheckpoint): Dependency[] {
  const { namespace, parentId, checkpoint } = child;
  if (canPrecedeParent(child) && !child.updatesStoredState) {
    // Unlike a late write to a deleted thread, a repeated copy stores a checkpoint that was lost or already has a child.
    const key = { namespace, checkpointId: checkpoint.id };
    if (parentId === undefined || guard.isLost(key) || log.isReferenced(key)) return [];
    return [{ namespace, checkpointId: parentId, isOptional: true }];
  }
  const rootId = getEnclosingIds(child.metadata)[""];
  const needsRoot = child.namespace !== "" && rootId !== undefined;
  return [...(needsRoot ? [{ namespace: "", checkpointId: rootId }] : []), ...getParentDependencies(log, child)];
}

function getParentDependencies(log: ThreadLog, child: NewCheckpoint): Dependency[] {
  const { namespace, parentId, metadata } = child;
  if (parentId === undefined) return [];
  const parentKey = { namespace, checkpointId: parentId };
  if (canPrecedeParent(child)) return [parentKey];
  const inheritsValues = child.inheritedVersions.length > 0;
  // A copy has the values and the parent of its original, whose parent `prunedIds` may no longer list.
  const isCopy = metadata.source === "fork" && inheritsValues && hasInheritedValues(log, child);
  if (isCopy && log.isReferenced(parentKey)) return [];
  const updatesState = metadata.source === "update" && log.latestCheckpoints.has(namespace);
  return [{ ...parentKey, isRequired: inheritsValues || updatesState || getDeltaChannels(metadata).length > 0 }];
}

/** Describes what the thread lacks for `child` to be read as it was written, if anything. */
export async function findMissingHistory(
  reader: ThreadReader,
  child: NewCheckpoint,
  run: GraphRun | undefined,
): Promise<string | undefined> {
  const reason = await describeMissingHistory(reader, child, run);
  return reason !== undefined && canPrecedeParent(child) && hasUnknownAncestor(reader.log, child) ? undefined : reason;
}

/** Reports whether the ancestors of `child` end at one that is neither stored nor pruned, as in an unfinished copy. */
function hasUnknownAncestor(log: ThreadLog, { namespace, parentId }: NewCheckpoint): boolean {
  const parent = log.getCheckpoint(namespace, parentId ?? "");
  const checkpointId = parent ? (log.getAncestors(parent).at(-1) ?? parent).parentId : parentId;
  return checkpointId !== undefined && !log.isKnown({ namespace, checkpointId });
}

async function describeMissingHistory(
  reader: ThreadReader,
  child: NewCheckpoint,
  run: GraphRun | undefined,
): Promise<string | undefined> {
  const { log } = reader;
  const { namespace, parentId, checkpoint, metadata } = child;
  const deltaChannels = getDeltaChannels(metadata);
  if (run?.hasLostWrites(log, { namespace, checkpointId: checkpoint.id })) {
    return `pending writes of checkpoint ${checkpoint.id} were removed during the run`;
  }
  if (parentId === undefined) return undefined;
  const parentKey = { namespace, checkpointId: parentId };
  const rebuiltChannels = getWrittenChannels(checkpoint, metadata).filter(
    (name) => deltaChannels.includes(name) && !log.getValue(namespace, name, checkpoint.channel_versions[name] ?? ""),
  );
  if (rebuiltChannels.length > 0) {
    const parent = log.getCheckpoint(namespace, parentId);
    if (!parent || (await findTruncatedChannel(reader, parent, rebuiltChannels)) !== undefined) {
      return `checkpoint ${parentId} was pruned, and the delta channels of its child need it`;
    }
    if (run?.hasLostWrites(log, parentKey)) {
      return `pending writes of checkpoint ${parentId} were removed, and the delta channels of its child need them`;
    }
  }
  // LangGraph applies an update to an empty state if it does not find the checkpoint.
  if (metadata.source === "update" && log.isKnown(parentKey) && !(await reader.findCheckpoint(namespace, parentId))) {
    return `checkpoint ${parentId} was pruned, and an update of its state needs it`;
  }
  return undefined;
}
