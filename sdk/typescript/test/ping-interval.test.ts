import { expect, test } from "vitest";
import { PingInterval } from "../src/ping-interval.js";

test("follows the slowest ping of the last 5 s, within its bounds", () => {
  const interval = new PingInterval();
  interval.recordPing(0, 1);
  expect(interval.getIntervalMs(1)).toBe(60);
  interval.recordPing(0, 100);
  interval.recordPing(150, 200);
  expect(interval.getIntervalMs(5099)).toBe(200);
  expect(interval.getIntervalMs(5100)).toBe(60);
  interval.recordPing(6000, 9000);
  expect(interval.getIntervalMs(9000)).toBe(1000);
});
