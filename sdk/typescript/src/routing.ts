import type { CallQueue } from "./call-queue.js";
import { CreditWindow } from "./credits.js";
import type { pb } from "./wire.js";

export const maxHash = 2n ** 64n - 1n;

/** A range of session hashes with inclusive bounds. */
export interface HashRange {
  readonly firstHash: bigint;
  lastHash: bigint;
}

/** A range that is not known to span several of the cluster's partitions. */
export class Partition implements HashRange {
  /** Set from a failure until a response or an announcement. */
  isLeaderGuessed = false;
  /** The number of nodes that have failed since the last one that served the partition. */
  failureCount = 0;
  firstFailureTime = 0;
  lastFailure: pb.Error | undefined;
  nextReplicaIndex = 0;
  /** The number of attempts that may start. The other queues wait in arrival order. */
  sendAllowance: number;
  readonly waitingQueues = new Set<CallQueue>();
  readonly credits = new CreditWindow();
  backoffTimer: NodeJS.Timeout | undefined;
  watchTime = -Infinity;
  /** The replicas, if `addresses` has gateways. */
  fallbackAddresses: readonly string[] = [];

  /** `leader` receives the partition's requests. It is empty before the first route. */
  constructor(
    readonly firstHash: bigint,
    public lastHash: bigint,
    public addresses: readonly string[],
    public leader: string,
  ) {
    this.sendAllowance = leader === "" ? 0 : Infinity;
  }

  /** Returns the addresses in turn, and `failedAddress` only if there is no other. */
  selectNextReplica(failedAddress: string): string {
    const addresses = [...this.addresses, ...this.fallbackAddresses];
    for (let count = 0; count < addresses.length; count++) {
      const address = addresses[this.nextReplicaIndex % addresses.length] as string;
      this.nextReplicaIndex++;
      if (address !== failedAddress) return address;
    }
    return failedAddress;
  }
}

/** The client's partition map. It covers every hash, and only becomes finer, because partitions never merge. */
export class RoutingTable {
  readonly partitions = [new Partition(0n, maxHash, [], "")];

  /** `resumeQueues` receives each partition whose waiting queues may be able to continue. */
  constructor(private readonly resumeQueues: (partition: Partition) => void) {}

  findPartition(hash: bigint): Partition {
    return this.partitions[this.#findIndex(hash)] as Partition;
  }

  /** Returns the partitions that overlap `range`. */
  findPartitions(range: HashRange): Partition[] {
    return this.partitions.slice(this.#findIndex(range.firstHash), this.#findIndex(range.lastHash) + 1);
  }

  /** Merges routes, which may be stale. They replace no leader. */
  applyRoutes(routes: readonly pb.Route[]): void {
    const changed: Partition[] = [];
    for (const route of routes) {
      const [firstAddress] = route.addresses;
      if (firstAddress === undefined || route.firstHash > route.lastHash) continue;
      changed.push(...this.#splitAt(route.firstHash), ...this.#splitAt(route.lastHash + 1n));
      for (const partition of this.findPartitions(route)) {
        partition.addresses = route.addresses;
        // An announcement has none.
        if (route.fallbackAddresses.length > 0) partition.fallbackAddresses = route.fallbackAddresses;
        if (partition.leader !== "") continue;
        partition.leader = route.leaderAddress || firstAddress;
        partition.lastFailure = undefined;
        partition.sendAllowance = Infinity;
        changed.push(partition);
      }
    }
    // A waiting queue now has a route, or may belong to the other half of a split.
    for (const partition of changed) this.resumeQueues(partition);
  }

  forgetLeaders(): void {
    for (const partition of this.partitions) {
      partition.leader = "";
      partition.sendAllowance = 0;
      clearTimeout(partition.backoffTimer);
    }
  }

  /** Makes `hash` a partition boundary, and returns the partition that has shrunk, if any. */
  #splitAt(hash: bigint): Partition[] {
    const left = this.findPartition(hash);
    if (left.firstHash === hash || hash > maxHash) return [];
    const right = new Partition(hash, left.lastHash, left.addresses, left.leader);
    this.partitions.splice(this.#findIndex(hash) + 1, 0, right);
    left.lastHash = hash - 1n;
    return [left];
  }

  #findIndex(hash: bigint): number {
    let low = 0;
    for (let high = this.partitions.length - 1; low < high;) {
      const middle = (low + high) >>> 1;
      if ((this.partitions[middle] as Partition).lastHash < hash) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}
