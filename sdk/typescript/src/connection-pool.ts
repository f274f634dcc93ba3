import { Connection, type TrafficClass } from "./connection.js";
import type { Dialer } from "./dialer.js";
import { PingInterval } from "./ping-interval.js";
import { createFailure, isAccessFailure, type pb } from "./wire.js";

/** How long a node has to return the partition map before the next one is also asked. */
const hedgeDelayMs = 100;
/** `setTimeout` replaces a longer delay with 1 ms. */
const maxTimerDelayMs = 2 ** 31 - 1;

/** The connections of a client, each opened on first use. */
export class ConnectionPool {
  readonly pingInterval = new PingInterval();
  /** By traffic class and address. */
  readonly #connections: Record<TrafficClass, Map<string, Connection>> = {
    smallWrites: new Map(),
    largeWrites: new Map(),
    reads: new Map(),
  };
  #isClosed = false;

  constructor(private readonly dialer: Dialer) {}

  get hasPendingIo(): boolean {
    return this.#listConnections().some((connection) => connection.hasPendingIo);
  }

  /** Returns undefined if the previous connection has just failed. */
  getConnection(address: string, trafficClass: TrafficClass): Connection | undefined {
    const previous = this.#connections[trafficClass].get(address);
    if (previous) {
      if (previous.redialTime === undefined) return previous;
      if (performance.now() < previous.redialTime) return undefined;
    }
    const connection = new Connection(this.dialer, this.pingInterval, address, trafficClass);
    this.#connections[trafficClass].set(address, connection);
    return connection;
  }

  /**
   * Asks `addresses` in rotation from a random index, and returns the first partition map, or else the
   * failures. The connection that returned the map stays open for requests.
   */
  async loadRoutes(addresses: readonly string[], timeoutMs: number): Promise<pb.Routes | pb.Error[]> {
    const firstIndex = Math.floor(Math.random() * addresses.length);
    const connections: Connection[] = [];
    const failures: pb.Error[] = [];
    const timers: NodeJS.Timeout[] = [];
    const closeConnections = () => {
      for (const connection of connections) {
        if (this.#connections.smallWrites.get(connection.address) === connection) continue;
        connection.close(createFailure(`${connection.address}: no response within ${Math.round(timeoutMs)} ms`));
      }
    };
    const result = await new Promise<pb.Routes | pb.Error[]>((resolve) => {
      let isFinished = false;
      const finish = (result: pb.Routes | pb.Error[]) => {
        isFinished = true;
        resolve(result);
      };
      const dialNext = () => {
        if (isFinished || connections.length === addresses.length) return;
        const address = addresses[(firstIndex + connections.length) % addresses.length] as string;
        const connection: Connection = new Connection(
          this.dialer,
          this.pingInterval,
          address,
          "smallWrites",
          (answer) => {
            if ("routes" in answer) {
              this.#adoptConnection(connection, answer);
              finish(answer);
              return;
            }
            failures.push(answer);
            if (isAccessFailure(answer) || failures.length === addresses.length) finish(failures);
            dialNext();
          },
        );
        connections.push(connection);
      };
      timers.push(setInterval(dialNext, Math.min(hedgeDelayMs, timeoutMs / (2 * addresses.length))));
      timers.push(setTimeout(finish, Math.min(timeoutMs, maxTimerDelayMs), failures));
      dialNext();
    });
    for (const timer of timers) clearTimeout(timer);
    // After a timeout, this adds the failures of the silent nodes.
    closeConnections();
    return result;
  }

  checkLiveness(now: number): void {
    for (const connection of this.#listConnections()) {
      if (connection.redialTime === undefined) connection.checkLiveness(now);
      else if (now > connection.redialTime) this.#connections[connection.trafficClass].delete(connection.address);
    }
  }

  close(failure: pb.Error): void {
    this.#isClosed = true;
    for (const connection of this.#listConnections()) connection.close(failure);
  }

  #listConnections(): Connection[] {
    return Object.values(this.#connections).flatMap((connections) => [...connections.values()]);
  }

  /** Requests go only to the addresses of `routes`, which need not include an endpoint such as a load balancer. */
  #adoptConnection(connection: Connection, { routes }: pb.Routes): void {
    const { address } = connection;
    if (this.#isClosed || this.#connections.smallWrites.has(address)) return;
    if (routes.some(({ addresses }) => addresses.includes(address))) {
      this.#connections.smallWrites.set(address, connection);
    }
  }
}
