import { createHash } from "node:crypto";

/** A deterministic source of choices for the differential tests. */
export class Random {
  #drawCount = 0;

  constructor(private readonly seed: number) {}

  drawInteger(bound: number): number {
    return createHash("sha256").update(`${this.seed} ${this.#drawCount++}`).digest().readUInt32LE() % bound;
  }

  drawElement<const Element>(elements: readonly Element[]): Element {
    return elements[this.drawInteger(elements.length)] as Element;
  }
}

/** QCOMMIT_SEED_COUNT overrides `defaultCount`. */
export function listSeeds(defaultCount: number): number[] {
  return Array.from({ length: Number(process.env.QCOMMIT_SEED_COUNT ?? defaultCount) }, (_, seed) => seed);
}
