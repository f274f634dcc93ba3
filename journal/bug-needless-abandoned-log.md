# `recover --from-bucket` of a healthy cluster kept a log without unflushed commits

- **Found by:** the tester of the operator's tools.
- **Symptom:** One node had an `abandoned-wal-*` after 5 of 10 runs, and erasure was overdue until an operator deleted it.
- **Cause:** Any unapplied entry counted as a write. The last node to leave often has the entry of an election that the departure
  of the others caused.
- **Fix:** Only an unapplied entry with writes counts, or one that is not in memory.
- **Cost:** None.
- **Test:** `TestOnlyUnappliedWritesCountAsUnflushed`.
