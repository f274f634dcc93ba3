# A second restore to an earlier time hid sessions with routing keys

- **Found by:** reading when the restore searches for such IDs.
- **Symptom:** After a restore had turned routing keys off, a second one to a later time turned them on, and `{key}` sessions from before the switch were missing.
- **Cause:** The search ran only if the newest manifests had routing keys. Those of the first restore had none, but an idle partition's selected manifest did.
- **Fix:** It also runs if a selected manifest has them, so that restore is refused.
- **Test:** `ownership`: `TestRestorePointKeepsRoutingKeysUnlessTheyHideASession`.
