# A watch with `with_truncations` continued across a delete and a recreation

- **Found by** a tester of the documented caveats.
- **Cause:** a head had only `RewriteVersion`, which a truncation and a recreation both set.
- **Fix:** a session's first truncation stores the previous `RewriteVersion`, which is that of its creation, as extension 6. A watch of which no message remains continues only if its cursor is not before that version.
- **Cost:** 3 to 10 bytes in the head of a session that was truncated. Without the extension, which needs a finalized cluster and a leader of 0.6.0, a resumed watch reports a truncation from index 0 as a changed history.
  `TestResumedWatchReceivesOnlyReplacedMessages` now requires that of an unfinalized cluster.
- **Rejected:** the version in every head, which costs every commit those bytes. A changed history for every truncation from index 0, which is how a turn's deltas are replaced.
- **Test:** `TestResumedWatchTellsRecreationFromTruncation`.
