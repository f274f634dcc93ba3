import { type AnnouncementHandler, Connection, type TrafficClass } from "./connection.js";
import { type Dialer, hasIpAddress } from "./dialer.js";
import { maxTimerDelayMs } from "./interruption.js";
import { createFailure, isAccessFailure, type pb } from "./wire.js";

/** How long a node has to return the partition map before the next one is also asked. */
const hedgeDelayMs = 100;

/** The connections of a client, each opened on first use. */
export class ConnectionPool {
  /** By traffic class and address. */
  readonly #connections: Record<TrafficClass, Map<string, Connection>> = {
    smallWrites: new Map(),
    largeWrites: new Map(),
    reads: new Map(),
  };
  /** The connections that wait for a partition map. */
  readonly #loadingConnections = new Set<Connection>();
  #isClosed = false;

  constructor(
    private readonly dialer: Dialer,
    private readonly onAnnouncement: AnnouncementHandler,
  ) {}

  get hasPendingIo(): boolean {
    return this.#listConnections().some((connection) => connection.hasPendingIo);
  }

  /** Returns a connection that has not failed, and may still be connecting. */
  getConnection(address: string, trafficClass: TrafficClass): Connection {
    const previous = this.#connections[trafficClass].get(address);
    if (previous && previous.redialTime === undefined) return previous;
    const connection = new Connection(this.dialer, this.onAnnouncement, address, trafficClass);
    this.#connections[trafficClass].set(address, connection);
    return connection;
  }

  /** Returns a connection for watches, or undefined if `address` has just failed. */
  getOptionalConnection(address: string, now: number): Connection | undefined {
    const redialTime = this.#connections.smallWrites.get(address)?.redialTime ?? now;
    return now < redialTime ? undefined : this.getConnection(address, "smallWrites");
  }

  removeConnections(): Connection[] {
    const connections = this.#listConnections();
    for (const byAddress of Object.values(this.#connections)) byAddress.clear();
    return connections;
  }

  /**
   * Asks `addresses` in rotation from a random index, and returns the first partition map for which `checkRoutes`
   * returns no failure, or else the failures. The connection that returned the map can stay open for requests.
   */
  async loadRoutes(
    addresses: readonly string[],
    timeoutMs: number,
    checkRoutes: (address: string, map: pb.Routes) => pb.Error | undefined,
  ): Promise<pb.Routes | pb.Error[]> {
    const firstIndex = Math.floor(Math.random() * addresses.length);
    const connections: Connection[] = [];
    const failures: pb.Error[] = [];
    const timers: NodeJS.Timeout[] = [];
    const closeConnections = () => {
      for (const connection of connections) {
        this.#loadingConnections.delete(connection);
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
      const handleAnswer = (connection: Connection, received: pb.Routes | pb.Error) => {
        if (isFinished && "routes" in received) return;
        const answer = "routes" in received ? (checkRoutes(connection.address, received) ?? received) : received;
        if ("routes" in answer) {
          this.#adoptConnection(connection, answer);
          finish(answer);
          return;
        }
        failures.push(answer);
        // A client that has a cluster continues after an access failure, which may come from another cluster.
        const isRefused = isAccessFailure(answer) && this.dialer.clusterId === 0n;
        if (isRefused || this.#isClosed || failures.length === addresses.length) finish(failures);
        dialNext();
      };
      const dialNext = () => {
        if (isFinished || connections.length === addresses.length) return;
        const address = addresses[(firstIndex + connections.length) % addresses.length] as string;
        const connection: Connection = new Connection(
          this.dialer,
          this.onAnnouncement,
          address,
          "smallWrites",
          (answer) => handleAnswer(connection, answer),
        );
        connections.push(connection);
        this.#loadingConnections.add(connection);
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
    for (const byAddress of Object.values(this.#connections)) {
      for (const [address, connection] of byAddress) {
        if (connection.redialTime === undefined) connection.checkLiveness(now, this.#closeIdleConnections);
        else if (now > connection.redialTime) byAddress.delete(address);
      }
    }
  }

  close(failure: pb.Error): void {
    this.#isClosed = true;
    for (const connection of [...this.#listConnections(), ...this.#loadingConnections]) connection.close(failure);
  }

  /** A firewall that has dropped one connection has often dropped all, and a retry would wait for each in turn. */
  readonly #closeIdleConnections = (pingTime: number): void => {
    for (const connection of this.#listConnections()) {
      if (!connection.isIdleSince(pingTime)) continue;
      connection.close(createFailure(`no response from ${connection.address}`));
      this.#connections[connection.trafficClass].delete(connection.address);
    }
  };

  #listConnections(): Connection[] {
    return Object.values(this.#connections).flatMap((connections) => [...connections.values()]);
  }

  /**
   * Requests go only to the addresses of `routes`, which need not include an endpoint such as a load balancer. A name
   * can have led to another node, which does not refuse a request for the map.
   */
  #adoptConnection(connection: Connection, { routes }: pb.Routes): void {
    const { address } = connection;
    if (this.#isClosed || !hasIpAddress(address) || this.#connections.smallWrites.has(address)) return;
    if (routes.some(({ addresses }) => addresses.includes(address))) {
      this.#connections.smallWrites.set(address, connection);
    }
  }
}
