// Loads the partition map.
import { setTimeout as sleep } from "node:timers/promises";
import type { ConnectionPool } from "./connection-pool.js";
import { UnavailableError } from "./errors.js";
import type { RoutingTable } from "./routing.js";
import type { ClientOptions } from "./types.js";
import { convertFailure, isAccessFailure, type pb } from "./wire.js";

const connectRetryDelayMs = 100;

/** Applies the partition map of any of `addresses`, or else returns the failures. */
export async function updateRoutes(
  routes: RoutingTable,
  pool: ConnectionPool,
  addresses: readonly string[],
  timeoutMs: number,
): Promise<pb.Error[]> {
  const result = await pool.loadRoutes(addresses, timeoutMs);
  if (Array.isArray(result)) return result;
  for (const route of result.routes) routes.applyRoute(route);
  return [];
}

/** Repeats `updateRoutes` with the endpoints until `connectTimeoutMs`. */
export async function discoverRoutes(
  routes: RoutingTable,
  pool: ConnectionPool,
  { endpoints, connectTimeoutMs = 5000 }: ClientOptions,
): Promise<void> {
  const deadline = performance.now() + connectTimeoutMs;
  for (let reasons = ""; ;) {
    const failures = await updateRoutes(routes, pool, endpoints, Math.max(deadline - performance.now(), 1));
    if (failures.length === 0) return;
    const refusal = failures.find(isAccessFailure);
    if (refusal) throw convertFailure(refusal);
    // The failures of an earlier round name the cause, which a final round that timed out does not.
    if (reasons === "" || performance.now() < deadline - connectRetryDelayMs) {
      reasons = failures.map(({ message }) => message).join("; ");
    }
    if (performance.now() + 2 * connectRetryDelayMs > deadline) {
      throw new UnavailableError(`no endpoint is usable within connectTimeoutMs (${connectTimeoutMs}): ${reasons}`);
    }
    await sleep(connectRetryDelayMs);
  }
}
