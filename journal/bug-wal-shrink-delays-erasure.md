# A shrinking WAL erased one segment per second

- **Found by:** the tester of storage.
- **Symptom:** a minute after a backlog had drained, every WAL held deleted messages beyond the erase deadline.
- **Cause:** the maintenance task paused after each removal of a spare, also when more segments were due for erasure.
- **Fix:** it pauses only when no erasure is due, and removes at most one spare between two pauses.
- **Cost:** none.
- **Test:** `TestShrinkingDoesNotDelayErasure`.
