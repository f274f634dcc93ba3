// Orders the checkpoints of overlapping runs by their creation, without comparing the clocks of two workers.
//
// LangGraph stores the checkpoints of a stopped run in the background, so they can follow those of the next run.
import { randomBytes } from "node:crypto";
import type { CheckpointKey, ThreadLog } from "./langgraph-log.js";
import { comparePositions, type Position } from "./langgraph-order.js";

/** The fields of a checkpoint record that order overlapping runs. Times are in milliseconds. */
export interface OverlapFields {
  /** Exceeds that of every checkpoint at the run's start. A worker of release 0.4.0 detects overlapping runs by it. */
  generation?: number;
  /** The checkpoint of another run that was stored earlier, but that this one precedes. */
  successorId?: string;
  /** The latest checkpoint of another run. This one precedes it if that has a later `creationTime`, and else follows it. */
  concurrentId?: string;
  /** Identifies the process whose clock is in `checkpointId`. */
  clockId?: string;
  /** The time from the creation to the commit's request, on the worker's clock. */
  age?: number;
  /** An upper bound on the leader's clock. A reader lowers it to the commit time less `age`. */
  creationTime?: number;
}

/** Set on first use, because an edge runtime gives no random values while a module loads. */
let processClockId: string | undefined;
export const createId = () => randomBytes(6).toString("base64url");
const uuidEpoch = Date.UTC(1582, 9, 15);

/** Returns the Unix time in milliseconds of a version 6 UUID, or undefined for another ID. */
function parseLocalTime(checkpointId: string): number | undefined {
  const digits = /^([\da-f]{8})-([\da-f]{4})-6([\da-f]{3})-/.exec(checkpointId)?.slice(1).join("");
  return digits === undefined ? undefined : uuidEpoch + Number(BigInt(`0x${digits}`) / 10_000n);
}

/** When a checkpoint was created. It is measured at the start of its `put`, so that a later step of the clock is harmless. */
export class Creation {
  /** By `performance.now()`. Undefined if the ID has no time. */
  readonly monotonicTime: number | undefined;
  readonly #localTime: number | undefined;

  constructor(readonly key: CheckpointKey) {
    this.#localTime = parseLocalTime(key.checkpointId);
    this.monotonicTime = this.#localTime && performance.now() - Math.max(0, Date.now() - this.#localTime);
  }

  /** The wall clock can step back, and the monotonic one stops while the machine is suspended. */
  measureAge(): number | undefined {
    if (this.#localTime === undefined || this.monotonicTime === undefined) return undefined;
    return Math.max(Date.now() - this.#localTime, Math.floor(performance.now() - this.monotonicTime));
  }
}

/** The position of one run among the others of its thread. */
export class RunOrder {
  /** The thread's last position at the run's first read. Undefined outside a run. */
  startPosition: Position | undefined;
  #generation: number | undefined;
  /** An upper bound of the leader's clock less the monotonic one, at the run's last commit. */
  #clockBound: { offset: number; monotonicTime: number } | undefined;

  observeLog(log: ThreadLog): void {
    this.startPosition ??= log.lastPosition;
    this.#generation ??= log.nextGeneration;
  }

  /** Keeps one slow commit from changing the order of a backlog of checkpoints. */
  observeCommit(log: ThreadLog, { key, monotonicTime }: Creation): void {
    const creationTime = log.getCheckpoint(key.namespace, key.checkpointId)?.creationTime;
    if (creationTime === undefined || monotonicTime === undefined) return;
    this.#clockBound = { offset: creationTime - monotonicTime, monotonicTime: performance.now() };
  }

  createFields(log: ThreadLog, creation: Creation, parentId: string | undefined, isAborted: boolean): OverlapFields {
    const [{ key, monotonicTime = Infinity }, clockId, bound] = [
      creation,
      (processClockId ??= createId()),
      this.#clockBound,
    ];
    const fields: OverlapFields = {
      generation: this.#generation ?? log.nextGeneration,
      clockId,
      age: creation.measureAge(),
    };
    const estimatedTime = Math.ceil(monotonicTime + (bound?.offset ?? Infinity));
    if (bound && monotonicTime < bound.monotonicTime) fields.creationTime = estimatedTime;
    const latest = log.latestCheckpoints.get(key.namespace);
    if (!latest || [parentId, key.checkpointId].includes(latest.checkpointId)) return fields;
    if (!this.startPosition || comparePositions(log.getPosition(latest), this.startPosition) <= 0) return fields;
    const hasLowerId = key.checkpointId < latest.checkpointId;
    // If the IDs and the leader's clock of the run's last commit agree, a later step of that clock cannot outvote them.
    const isDecided = latest.clockId === clockId || (hasLowerId && estimatedTime < (latest.creationTime ?? -Infinity));
    if (!isDecided) fields.concurrentId = latest.checkpointId;
    // A reader replaces the guess for an aborted run by its comparison, unless the commit times define no order.
    if (isDecided ? hasLowerId : isAborted) fields.successorId = latest.checkpointId;
    return fields;
  }
}
