// The subscriptions of the framed protocol, by the rules of docs/subscriptions.md.
import type { Connection } from "./connection.js";
import { Interruption } from "./interruption.js";
import type { Partition, RoutingTable } from "./routing.js";
import type { Subscription } from "./transport.js";
import type { pb } from "./wire.js";

/** The interval of the sweeps that ping a silent connection, while only subscriptions wait. */
export const subscriptionSweepIntervalMs = 250;
/** The interval at which route watches are renewed, in case their connections have failed. */
const routeCheckIntervalMs = 1000;

/** The pages of one request. The node's credit bounds their queue. */
export class FramedSubscription implements Subscription {
  needsLongPoll = true;
  /** Set while the node pushes. */
  source: { connection: Connection; id: number } | undefined;
  /** The request's response, until the first `takePage`. */
  response: Promise<pb.Response> | undefined;
  readonly #pages: pb.Response[] = [];
  #waiter: ((page: pb.Response | undefined) => void) | undefined;
  #interruption: Interruption | undefined;

  constructor(
    private readonly set: SubscriptionSet,
    readonly hash: bigint,
    private readonly signal: AbortSignal | undefined,
  ) {}

  start(connection: Connection, id: number): void {
    this.source = { connection, id };
    this.needsLongPoll = false;
    connection.subscriptions.set(id, this);
    this.set.addSubscription(this, connection.address);
    this.#interruption = new Interruption(Infinity, this.signal);
    this.#interruption.startStep(Infinity, () => this.cancel());
  }

  takePage(): Promise<pb.Response | undefined> {
    const { response } = this;
    this.response = undefined;
    if (response) return response;
    // The queue of an ended read can hold messages that were deleted before this call.
    if (!this.source && this.#pages[0]?.read) this.#pages.length = 0;
    if (this.#pages.length > 0 || !this.source) return Promise.resolve(this.#pages.shift());
    this.set.countWaiters(1);
    return new Promise((resolve) => (this.#waiter = resolve));
  }

  addPage(page: pb.Response): void {
    if (this.#waiter) this.#resumeWaiter(page);
    else this.#pages.push(page);
  }

  handleEnd(): void {
    this.source?.connection.subscriptions.delete(this.source.id);
    this.source = undefined;
    this.set.members.delete(this);
    this.#interruption?.dispose();
    this.#resumeWaiter(undefined);
  }

  cancel(): void {
    this.source?.connection.cancelSubscription(this.source.id);
    this.#pages.length = 0;
    this.handleEnd();
  }

  #resumeWaiter(page: pb.Response | undefined): void {
    if (!this.#waiter) return;
    this.#waiter(page);
    this.#waiter = undefined;
    this.set.countWaiters(-1);
  }
}

/** Moves a client's subscriptions away from former leaders, which may be silent. */
export class SubscriptionSet {
  readonly members = new Set<FramedSubscription>();
  /** The number of subscriptions whose consumers wait for a push. Only those keep the process alive. */
  waiterCount = 0;
  #checkTime = 0;

  constructor(
    private readonly routes: RoutingTable,
    private readonly watchFollowers: (partition: Partition, address: string, now: number) => void,
    private readonly onWaitersChange: () => void,
  ) {}

  addSubscription(subscription: FramedSubscription, address: string): void {
    this.members.add(subscription);
    this.watchFollowers(this.routes.findPartition(subscription.hash), address, performance.now());
  }

  countWaiters(delta: number): void {
    this.waiterCount += delta;
    if (this.waiterCount === Math.max(delta, 0)) this.onWaitersChange();
  }

  checkRoutesIfDue(now: number): void {
    if (now - this.#checkTime >= routeCheckIntervalMs) this.checkRoutes(now);
  }

  checkRoutes(now: number): void {
    this.#checkTime = now;
    for (const subscription of this.members) {
      const partition = this.routes.findPartition(subscription.hash);
      const address = subscription.source?.connection.address ?? "";
      if (partition.leader === address || partition.isLeaderGuessed) this.watchFollowers(partition, address, now);
      else subscription.cancel();
    }
  }
}
