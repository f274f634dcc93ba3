import type { Call } from "./call.js";
import type { Attempt } from "./connection.js";
import type { ConnectionPool } from "./connection-pool.js";
import type { Partition, RoutingTable } from "./routing.js";
import { isLeaderFailure, type pb } from "./wire.js";

// The time between rounds of probes is the search's duration, within these bounds.
const minProbeIntervalMs = 5;
const maxProbeIntervalMs = 500;
/** The duration of a search after which the endpoints are also probed, because every replica may have moved. */
const fallbackDelayMs = 500;
const probeTimeoutMs = 5000;

interface Search {
  readonly startTime: number;
  /** The calls without an attempt, in the order in which they are resent. */
  readonly parked: Set<Call>;
  /** The calls whose attempt stays in flight, because its node may only be slow. */
  readonly stalled: Set<Call>;
  readonly probes: Map<string, Attempt>;
  timer?: NodeJS.Timeout;
}

/**
 * Finds the leaders of partitions. A probe is a linearizable read, so it changes nothing, can go to
 * all replicas at once, and succeeds only on a leader that a quorum confirms.
 */
export class LeaderSearch {
  readonly #searches = new Map<Partition, Search>();

  constructor(
    private readonly routes: RoutingTable,
    private readonly pool: ConnectionPool,
    private readonly endpoints: readonly string[],
    private readonly resend: (call: Call) => void,
  ) {}

  /** Searches for the leader of `partition`, and then passes `call` to `resend`. */
  addCall(partition: Partition, call: Call): void {
    let search = this.#searches.get(partition);
    const isNew = !search;
    search ??= { startTime: performance.now(), parked: new Set(), stalled: new Set(), probes: new Map() };
    (call.attempt ? search.stalled : search.parked).add(call);
    if (!isNew) return;
    this.#searches.set(partition, search);
    this.#runRound(partition, search);
  }

  close(): void {
    for (const [partition, search] of this.#searches) this.#endSearch(partition, search);
  }

  #runRound(partition: Partition, search: Search): void {
    for (const calls of [search.parked, search.stalled]) {
      for (const call of calls) if (call.isFinished) calls.delete(call);
    }
    const call = search.parked.values().next().value ?? search.stalled.values().next().value;
    if (!call || call.target.hash > partition.lastHash) {
      this.#endSearch(partition, search);
      return;
    }
    const now = performance.now();
    const durationMs = now - search.startTime;
    for (const address of durationMs > fallbackDelayMs
      ? [...partition.addresses, ...this.endpoints]
      : partition.addresses) {
      const previous = search.probes.get(address);
      if (previous && now - previous.startTime < probeTimeoutMs) continue;
      previous?.connection.cancelAttempt(previous);
      const handleResult = (failure?: pb.Error) => this.#handleResult(partition, search, call, address, failure);
      const connection = this.pool.getConnection(address, "smallWrites");
      const probe = connection?.startAttempt(
        call.createProbe(),
        [],
        (response) => handleResult(response.error),
        handleResult,
      );
      if (probe) search.probes.set(address, probe);
    }
    const intervalMs = Math.min(Math.max(durationMs, minProbeIntervalMs), maxProbeIntervalMs);
    search.timer = setTimeout(() => this.#runRound(partition, search), intervalMs).unref();
  }

  /** An access failure proves no leadership, but ends the search so that the calls get their own answers. */
  #handleResult(partition: Partition, search: Search, call: Call, address: string, failure?: pb.Error): void {
    search.probes.delete(address);
    if (failure?.route) this.routes.applyRoute(failure.route);
    if (failure && isLeaderFailure(failure)) {
      for (const parked of search.parked) parked.lastFailure = failure;
      return;
    }
    const current = this.routes.findPartition(call.target.hash);
    if (current.leader === address) current.confirmationTime = performance.now();
    current.leader = address;
    this.#endSearch(partition, search);
  }

  #endSearch(partition: Partition, search: Search): void {
    this.#searches.delete(partition);
    clearTimeout(search.timer);
    // An older probe must not restore a former leader.
    for (const probe of search.probes.values()) probe.connection.cancelAttempt(probe);
    for (const call of [...search.stalled, ...search.parked]) this.resend(call);
  }
}
