// Selects the records that a prune keeps.
import type { Checkpoint, CheckpointMetadata } from "@langchain/langgraph-checkpoint";
import { type CheckpointRecord, findEmptyVersions, getStoredValues, type ThreadRecord } from "./langgraph-log.js";
import { isStatefulSubgraph, type ThreadReader } from "./langgraph-reader.js";

/**
 * Returns the latest checkpoint of each namespace, those that a replay of the root graph's latest checkpoint loads,
 * the ancestors that their delta channels need, and the writes of all these.
 */
export async function selectLatestRecords(reader: ThreadReader): Promise<ThreadRecord[]> {
  const { log } = reader;
  const root = await reader.findCheckpoint("");
  const checkpoints = new Set<CheckpointRecord>();
  for (const namespace of log.latestCheckpoints.keys()) {
    const latest = await reader.findCheckpoint(namespace);
    if (!latest) continue;
    const replayed = root && isStatefulSubgraph(namespace) ? await findReplayCheckpoints(reader, root, latest) : [];
    for (const selected of new Set([latest, ...replayed])) {
      for (const record of [selected, ...(await reader.findRequiredAncestors(selected))]) checkpoints.add(record);
    }
  }
  const records: ThreadRecord[] = [];
  const namespacesPastLatest = new Set<string>();
  for (const record of log.getRecords()) {
    const { namespace, checkpointId } = record;
    if (record === log.latestCheckpoints.get(namespace)) namespacesPastLatest.add(namespace);
    const checkpoint = log.getCheckpoint(namespace, checkpointId);
    const isRetained = checkpoint
      ? checkpoints.has(checkpoint)
      : mayGetCheckpoint(reader, record, namespacesPastLatest.has(namespace));
    if (!isRetained) continue;
    records.push(record.kind === "writes" ? record : await addInheritedValues(reader, record));
  }
  return records;
}

async function addInheritedValues(reader: ThreadReader, record: CheckpointRecord): Promise<CheckpointRecord> {
  const versions = (await reader.loadValue<Checkpoint>(record.checkpoint)).channel_versions;
  const values = reader.log.getValues(record, versions);
  const filledChannels = values.map(({ channel }) => channel);
  return { ...record, values, emptyVersions: findEmptyVersions(versions, filledChannels) };
}

/**
 * A replay of `root` starts the subgraph of `latest` from its last checkpoint before `root`, or before the parent of
 * an update or a fork. The next checkpoint and its parent show `ThreadReader.checkReplay` that no later one is missing.
 */
async function findReplayCheckpoints(
  reader: ThreadReader,
  root: CheckpointRecord,
  latest: CheckpointRecord,
): Promise<CheckpointRecord[]> {
  const { log } = reader;
  const selectBoundary = async (isBefore: (record: CheckpointRecord) => Promise<boolean>) => {
    const { previous, next } = await reader.findBoundary(latest.namespace, isBefore);
    return next ? [previous, next, log.getParent(next)] : [];
  };
  const selected = await selectBoundary((record) => reader.isBefore(record, root));
  const { source } = await reader.loadValue<Partial<CheckpointMetadata>>(root.metadata);
  if ((source === "update" || source === "fork") && root.parentId !== undefined) {
    const boundary = await selectBoundary(reader.createBeforeFilter(root.parentId));
    if (boundary.length > 0) selected.push(log.getParent(root), ...boundary);
  }
  // A running root graph may not have stored the checkpoint under which the subgraph runs.
  const rootId = await reader.getEnclosingId(latest, "");
  if (rootId !== undefined && !log.isKnown({ namespace: "", checkpointId: rootId })) {
    if (rootId > root.checkpointId || !(await reader.isBefore(latest, root))) {
      selected.push(...(await selectBoundary(async (record) => (await reader.getEnclosingId(record, "")) !== rootId)));
    }
  }
  return selected.filter((record) => record !== undefined);
}

/**
 * A running graph can store writes before their checkpoint. They are those of a crashed run only if the latest
 * checkpoint is later both in the log and by its ID, and may be of another run. If the first run is alive, its
 * checkpoint is refused.
 */
function mayGetCheckpoint(reader: ThreadReader, writes: ThreadRecord, followsLatest: boolean): boolean {
  const { log } = reader;
  if (log.isReferenced(writes) || !reader.hasChunks(getStoredValues(writes))) return false;
  const latest = log.latestCheckpoints.get(writes.namespace);
  if (!latest || followsLatest || writes.checkpointId > latest.checkpointId) return true;
  // After a backward step of its clock, a run's later checkpoint has a lower ID.
  return writes.runId !== undefined && writes.runId === latest.runId;
}
