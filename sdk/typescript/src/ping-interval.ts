const minIntervalMs = 60;
const maxIntervalMs = 1000;
/** How long a slow ping raises the interval. */
const raiseDurationMs = 5000;

/**
 * How long a connection with attempts in flight receives nothing before it sends a ping. It follows the
 * round trips of pings, so that an overloaded or distant client does not add a ping and probes to each commit.
 */
export class PingInterval {
  #raisedIntervalMs = minIntervalMs;
  #expiryTime = 0;

  getIntervalMs(now: number): number {
    return now < this.#expiryTime ? this.#raisedIntervalMs : minIntervalMs;
  }

  recordPing(sendTime: number, now: number): void {
    const intervalMs = Math.min(2 * (now - sendTime), maxIntervalMs);
    if (intervalMs < this.getIntervalMs(now)) return;
    this.#raisedIntervalMs = intervalMs;
    this.#expiryTime = now + raiseDurationMs;
  }
}
