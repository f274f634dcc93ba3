// Replaces ../framed-transport.ts in the build for browsers and edge runtimes.
import { InvalidArgumentError } from "../errors.js";
import type { ClientOptions } from "../types.js";

export function connectFramed({ endpoints }: ClientOptions): never {
  throw new InvalidArgumentError(
    `endpoints[0] is ${JSON.stringify(endpoints[0])}; in a browser or an edge runtime, expected the URL of a ` +
      'node\'s HTTP port, such as "https://host:7401"',
  );
}
