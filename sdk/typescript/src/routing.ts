import type { pb } from "./wire.js";

export const maxHash = 2n ** 64n - 1n;

/** A range of session hashes with inclusive bounds. */
export interface HashRange {
  readonly firstHash: bigint;
  lastHash: bigint;
}

/** A range that is not known to span several of the cluster's partitions. */
export interface Partition extends HashRange {
  addresses: readonly string[];
  /** Undefined while the leader is unknown. */
  leader: string | undefined;
  /** When a probe last confirmed `leader`. */
  confirmationTime: number;
}

/** The client's partition map. It covers every hash, and only becomes finer, because partitions never merge. */
export class RoutingTable {
  readonly #partitions: Partition[];

  constructor(private readonly endpoints: readonly string[]) {
    this.#partitions = [
      { firstHash: 0n, lastHash: maxHash, addresses: endpoints, leader: undefined, confirmationTime: -Infinity },
    ];
  }

  findPartition(hash: bigint): Partition {
    return this.#partitions[this.#findIndex(hash)] as Partition;
  }

  /** Returns the partitions that overlap `range`. */
  findPartitions(range: HashRange): Partition[] {
    return this.#partitions.slice(this.#findIndex(range.firstHash), this.#findIndex(range.lastHash) + 1);
  }

  /** Records the bounds and replicas of `route`. Its leader may be stale, and counts only in a range's first route. */
  applyRoute(route: pb.Route): void {
    this.#splitAt(route.firstHash);
    if (route.lastHash < maxHash) this.#splitAt(route.lastHash + 1n);
    const addresses = [...new Set([route.leaderAddress, ...route.addresses])].filter((address) => address !== "");
    if (addresses.length === 0) return;
    for (const partition of this.findPartitions(route)) {
      if (partition.addresses === this.endpoints) partition.leader ??= route.leaderAddress || undefined;
      partition.addresses = addresses;
    }
  }

  #splitAt(hash: bigint): void {
    const left = this.findPartition(hash);
    if (left.firstHash === hash) return;
    this.#partitions.splice(this.#findIndex(hash) + 1, 0, { ...left, firstHash: hash });
    left.lastHash = hash - 1n;
  }

  #findIndex(hash: bigint): number {
    let low = 0;
    for (let high = this.#partitions.length - 1; low < high;) {
      const middle = (low + high) >>> 1;
      if ((this.#partitions[middle] as Partition).lastHash < hash) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}
