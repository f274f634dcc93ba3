// Decodes the order of a thread that the SDK of release 0.4.0 copied newest first. This is part of the stored format.
//
// That direction needs proof: a checkpoint is stored after its child, or directly after its newer neighbor in a
// listing. The copied checkpoints between the two are then reversed. IDs only extend such a range, by checkpoints whose
// listing is unknown.

/** Exceeds the record count of a log in memory, and divides exactly. */
export const sequenceDenominator = 2 ** 26;

interface CopiedCheckpoint {
  key: string;
  checkpointId: string;
  logPosition: number;
  /** The key of the next newer checkpoint in the listing. Undefined if the listing is unknown. */
  listedAfter: string | undefined;
}

export class CopyOrder {
  readonly #checkpoints: CopiedCheckpoint[] = [];
  /** The index of the first child, by the key of a parent that is not stored. */
  readonly #childIndexes = new Map<string, number>();
  /** `end` is exclusive. */
  #reversedIndexes = { start: 0, end: 0 };

  /** Returns the sequence numbers that change, by checkpoint key. */
  addCheckpoint(added: CopiedCheckpoint, parentKey: string | undefined, followsParent: boolean): Map<string, number> {
    const [checkpoints, previousRange] = [this.#checkpoints, this.#reversedIndexes];
    const index = checkpoints.push(added) - 1;
    const hasGreaterId = (otherIndex: number) => (checkpoints[otherIndex]?.checkpointId ?? "") > added.checkpointId;
    let startIndex = this.#childIndexes.get(added.key) ?? index;
    this.#childIndexes.delete(added.key);
    if (parentKey && !followsParent && !this.#childIndexes.has(parentKey)) this.#childIndexes.set(parentKey, index);
    if (added.listedAfter && added.listedAfter === checkpoints.at(-2)?.key)
      startIndex = Math.min(startIndex, index - 1);
    const followsUnlistedRange = index === previousRange.end && !checkpoints.at(-2)?.listedAfter;
    const mayExtendRange = followsUnlistedRange && hasGreaterId(previousRange.start);
    if (startIndex === index && (added.listedAfter || followsParent || !mayExtendRange)) return new Map();
    while (startIndex > 0) {
      if ((previousRange.start < startIndex && startIndex < previousRange.end) || startIndex === index) {
        startIndex = previousRange.start;
      } else if (!checkpoints[startIndex]?.listedAfter && hasGreaterId(startIndex - 1)) startIndex--;
      else break;
    }
    this.#reversedIndexes = { start: startIndex, end: index + 1 };
    const startPosition = (checkpoints[startIndex] ?? added).logPosition;
    return new Map(
      checkpoints
        .slice(startIndex === previousRange.start ? previousRange.end : startIndex)
        .map(({ key, logPosition }) => [key, startPosition - (logPosition - startPosition) / sequenceDenominator]),
    );
  }
}
