import { getBackoffMs } from "./backoff.js";
import { overdueDelayMs } from "./call.js";
import type { ConnectionPool } from "./connection-pool.js";
import type { RouteLoader } from "./route-loader.js";
import type { Partition, RoutingTable } from "./routing.js";
import type { pb } from "./wire.js";

/** Allows for a failed leader and one redirect. */
const maxImmediateFailoverCount = 2;
/** A refresh needs a new connection, so an ordinary election must not make every client start one. */
const refreshDelayMs = 500;
const maxRefreshIntervalMs = 5000;

/**
 * Selects the node for a partition after a failure, by the rules of docs/sdk-rules.md. A partition that keeps
 * failing backs off as a whole, so that its traffic does not grow with its waiting calls.
 */
export class Failover {
  constructor(
    private readonly routes: RoutingTable,
    private readonly loader: RouteLoader,
    private readonly pool: ConnectionPool,
    private readonly resumeQueues: (partition: Partition) => void,
  ) {}

  /** Records that `address` failed to serve the partition of `hash`. */
  reportFailure(hash: bigint, address: string, failure: pb.Error): void {
    if (failure.route) this.routes.applyRoutes([failure.route]);
    const partition = this.routes.findPartition(hash);
    if (partition.leader !== address) return;
    const hint = failure.route?.leaderAddress;
    partition.leader = hint && hint !== address ? hint : partition.selectNextReplica(address);
    partition.isLeaderGuessed = true;
    partition.lastFailure = failure;
    this.#countFailure(partition);
  }

  /** Records that `address` has answered a request as a leader does. */
  reportResponse(partition: Partition, address: string): void {
    if (partition.leader !== address) return;
    partition.failureCount = 0;
    partition.lastFailure = undefined;
    this.confirmLeader(partition, address);
  }

  confirmLeader(partition: Partition, address: string): void {
    partition.leader = address;
    partition.isLeaderGuessed = false;
    partition.nextReplicaIndex = 0;
    clearTimeout(partition.backoffTimer);
    this.#allowAttempts(partition, Infinity);
  }

  /** Reacts to an overdue attempt at `address`. That node's other partitions share the frames. */
  watchFollowers(overdue: Partition, address: string, now: number): void {
    if (now - overdue.watchTime < overdueDelayMs) return;
    for (const partition of this.routes.partitions) {
      if (partition === overdue || partition.leader === address) this.#watchRoute(partition, address, now);
    }
  }

  #watchRoute(partition: Partition, excludedAddress: string | undefined, now: number): void {
    partition.watchTime = now;
    for (const address of partition.addresses) {
      if (address !== excludedAddress) this.pool.getOptionalConnection(address, now)?.watchRoute(partition);
    }
  }

  #countFailure(partition: Partition): void {
    const now = performance.now();
    if (partition.failureCount === 0) partition.firstFailureTime = now;
    partition.failureCount++;
    const durationMs = now - partition.firstFailureTime;
    if (durationMs > refreshDelayMs) void this.loader.refreshRoutes(Math.min(durationMs / 2, maxRefreshIntervalMs));
    const backoffCount = partition.failureCount - maxImmediateFailoverCount;
    if (backoffCount > 0) this.#startBackoff(partition, getBackoffMs(backoffCount));
    // Only the first backoff adds watches, or a leader that fails every request would end each backoff at once.
    if (backoffCount === 1) this.#watchRoute(partition, undefined, now);
  }

  /**
   * Sends nothing for `delayMs`, and then one request. The others follow when that is answered, or has not failed
   * for another delay: it may be a long poll.
   */
  #startBackoff(partition: Partition, delayMs: number): void {
    const allowOneAttempt = () => {
      partition.backoffTimer = setTimeout(() => this.#allowAttempts(partition, Infinity), delayMs).unref();
      this.#allowAttempts(partition, 1);
    };
    partition.sendAllowance = 0;
    clearTimeout(partition.backoffTimer);
    partition.backoffTimer = setTimeout(allowOneAttempt, delayMs).unref();
  }

  #allowAttempts(partition: Partition, count: number): void {
    partition.sendAllowance = count;
    this.resumeQueues(partition);
  }
}
