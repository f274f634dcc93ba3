import { setTimeout as sleep } from "node:timers/promises";
import type { ConnectionPool } from "./connection-pool.js";
import type { Dialer } from "./dialer.js";
import { UnavailableError } from "./errors.js";
import type { RoutingTable } from "./routing.js";
import { convertFailure, createFailure, isAccessFailure, type pb } from "./wire.js";

const connectRetryDelayMs = 100;
const minRefreshIntervalMs = 200;

/** Loads the partition map, and binds the client to the cluster of the first one. */
export class RouteLoader {
  #originId = 0n;
  #refresh: Promise<void> | undefined;
  #refreshTime = -Infinity;
  /** Set once any node has completed a handshake. */
  #hasAnswer = false;

  constructor(
    private readonly table: RoutingTable,
    private readonly pool: ConnectionPool,
    private readonly dialer: Dialer,
    private readonly endpoints: readonly string[],
  ) {}

  /** Returns once an endpoint has answered. If that has no map yet, the first request waits for one. */
  async connect(timeoutMs = 5000): Promise<void> {
    const deadline = performance.now() + timeoutMs;
    for (let reasons = ""; ;) {
      const failures = await this.#updateRoutes(this.endpoints, Math.max(deadline - performance.now(), 1));
      if (this.#hasAnswer) return;
      const refusal = failures.find(isAccessFailure);
      if (refusal) throw convertFailure(refusal);
      // The failures of an earlier round name the cause, which a final round that timed out does not.
      if (reasons === "" || performance.now() < deadline - connectRetryDelayMs) {
        reasons = joinMessages(failures);
      }
      if (performance.now() + 2 * connectRetryDelayMs > deadline) {
        throw new UnavailableError(`no endpoint is usable within connectTimeoutMs (${timeoutMs}): ${reasons}`);
      }
      await sleep(connectRetryDelayMs);
    }
  }

  /** Reloads the map, unless a refresh is running or has ended within `minIntervalMs`. It never rejects. */
  refreshRoutes(minIntervalMs = minRefreshIntervalMs): Promise<void> | undefined {
    if (performance.now() - this.#refreshTime >= minIntervalMs) this.#refresh ??= this.#runRefresh();
    return this.#refresh;
  }

  async #runRefresh(): Promise<void> {
    const { partitions } = this.table;
    const discovered = partitions[Math.floor(Math.random() * partitions.length)]?.addresses ?? [];
    const failures = await this.#updateRoutes([...new Set([...this.endpoints, ...discovered])], Infinity);
    for (const partition of partitions) {
      if (partition.leader === "") partition.lastFailure = createFailure(joinMessages(failures));
    }
    this.#refresh = undefined;
    this.#refreshTime = performance.now();
  }

  /** Applies the first map of the client's cluster, or else that of a restore at an endpoint. */
  async #updateRoutes(addresses: readonly string[], timeoutMs: number): Promise<pb.Error[]> {
    const restoredMaps: pb.Routes[] = [];
    const result = await this.pool.loadRoutes(addresses, timeoutMs, (address, map) => {
      this.#hasAnswer = true;
      if (map.routes.length === 0) {
        return createFailure(`${address} has no partition map: the node is starting, or \`qcommit init\` has not run`);
      }
      if (!this.#isForeign(map)) return undefined;
      if (map.originId === this.#originId && this.endpoints.includes(address)) restoredMaps.push(map);
      const expectedId = formatId(this.dialer.clusterId);
      return createFailure(`${address} belongs to cluster ${formatId(map.clusterId)}, expected ${expectedId}`);
    });
    const map = Array.isArray(result) ? restoredMaps[0] : result;
    if (map) this.#applyMap(map);
    return Array.isArray(result) ? result : [];
  }

  #isForeign({ clusterId }: pb.Routes): boolean {
    return this.dialer.clusterId !== 0n && clusterId !== this.dialer.clusterId;
  }

  #applyMap(map: pb.Routes): void {
    const isRestore = this.#isForeign(map);
    const obsoleteConnections = isRestore ? this.pool.removeConnections() : [];
    if (isRestore) this.table.forgetLeaders();
    this.dialer.clusterId = map.clusterId;
    this.#originId = map.originId;
    this.dialer.hasGateways = map.hasGateways;
    this.table.applyRoutes(map.routes);
    for (const connection of obsoleteConnections) {
      connection.close(createFailure(`${connection.address}: the cluster was replaced by a restore`));
    }
  }
}

function joinMessages(failures: readonly pb.Error[]): string {
  return failures.map(({ message }) => message).join("; ");
}

function formatId(id: bigint): string {
  return id.toString(16).padStart(16, "0");
}
