# Retained objects hid unerased sessions of an intact partition

- **Found by:** the tester of recovery.
- **Symptom:** after a restore without one half's manifests, deleted sessions of the other half stayed in the parent's objects. Status had no problem.
- **Cause:** the search for orphans skipped retained keys silently.
- **Fix:** the objects are the last copy of the lost half, so they stay, and status reports `collection_failing` until the operator deletes the marker.
- **Cost:** that partition searches for orphans more often meanwhile. The erasures are not counted as pending.
- **Test:** `TestRestoreOfAdjacentLostPartitionsKeepsSharedObjects`.
