import { expect, test, vi } from "vitest";
import { DataLossError, InvalidArgumentError, QcommitClient } from "../src/index.js";
import { Call } from "../src/call.js";
import { convertFailure, createFailure, pb } from "../src/wire.js";

const { ERROR_CODE_VERSION_CONFLICT, ERROR_CODE_COMMIT_ID_REUSED, ERROR_CODE_PERMISSION_DENIED } = pb.ErrorCode;

test.each([
  { code: ERROR_CODE_VERSION_CONFLICT, expectedVersion: 5, currentVersion: 6, expected: "version_conflict" },
  { code: ERROR_CODE_VERSION_CONFLICT, expectedVersion: 5, currentVersion: 0, expected: "version_conflict" },
  { code: ERROR_CODE_VERSION_CONFLICT, expectedVersion: 5, currentVersion: 4, expected: "outcome_unknown" },
  { code: ERROR_CODE_VERSION_CONFLICT, expectedVersion: 0, currentVersion: 6, expected: "outcome_unknown" },
  { code: ERROR_CODE_COMMIT_ID_REUSED, expectedVersion: undefined, currentVersion: 0, expected: "commit_id_reused" },
  { code: ERROR_CODE_PERMISSION_DENIED, expectedVersion: undefined, currentVersion: 0, expected: "outcome_unknown" },
])(
  "after an unknown outcome, reports code $code at versions $expectedVersion and $currentVersion as $expected",
  (row) => {
    const operation = { delete: { sessionId: "a", commitId: "b", expectedVersion: row.expectedVersion } };
    const call = new Call(operation, { hash: 0n }, Infinity, undefined, vi.fn(), vi.fn());
    call.isOutcomeUnknown = true;
    expect(call.createError({ ...createFailure("", row.code), currentVersion: row.currentVersion }).code).toBe(
      row.expected,
    );
  },
);

test("refuses a token with a control character without printing it", async () => {
  await expect(QcommitClient.connect({ endpoints: ["127.0.0.1:1"], token: "secret\nsecret" })).rejects.toThrow(
    new InvalidArgumentError("token contains a character other than printable ASCII"),
  );
});

test("converts DATA_LOSS to its own error class", () => {
  expect(convertFailure(createFailure("", pb.ErrorCode.ERROR_CODE_DATA_LOSS))).toBeInstanceOf(DataLossError);
});
