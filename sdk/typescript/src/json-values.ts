import { InvalidArgumentError } from "./errors.js";

/** The adapters store an object's own properties, which need not hold the content of an object with `toJSON`. */
export function refuseCustomJson(name: string, value: unknown): void {
  if (typeof (value as { toJSON?: unknown } | null)?.toJSON !== "function") return;
  throw new InvalidArgumentError(`${name} has a toJSON method; expected a plain JSON value, such as its result`);
}
