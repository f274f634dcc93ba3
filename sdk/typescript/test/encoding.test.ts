import { expect, test } from "vitest";
import { encodeBatch, encodeOperation } from "../src/encoding.js";
import { pb } from "../src/wire.js";

test.each([1, 127, 128, 2 ** 32, Number.MAX_SAFE_INTEGER])(
  "encodes request ID %i and messages around each varint boundary",
  (id) => {
    const sizes = [0, 128, 16_384].flatMap((boundary) =>
      Array.from({ length: 40 }, (_, offset) => Math.abs(boundary + 2 - offset)),
    );
    const commits = sizes.map((size) => ({
      sessionId: "ü",
      commitId: "a",
      messages: [Buffer.alloc(size, 7), Buffer.alloc(0)],
      expectedVersion: 0n,
      payload: new Uint8Array(),
    }));
    const batch = encodeBatch(commits.map((commit) => ({ id, body: encodeOperation({ commit }) })));
    const requests = commits.map(
      (commit) => ({ id: BigInt(id), commit, precedingCommitIds: [] }) as unknown as pb.Request,
    );
    const normalizeBatch = (bytes: Uint8Array) =>
      Buffer.from(pb.RequestBatch.encode(pb.RequestBatch.decode(bytes)).finish());
    expect(normalizeBatch(batch.subarray(4)).equals(pb.RequestBatch.encode({ requests, clientId: 0n }).finish())).toBe(true);
  },
);
