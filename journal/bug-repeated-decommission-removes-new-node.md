# `decommission --disk-destroyed` removes a live node at a reused address

- **Found by:** the tester of leads.
- **Symptom:** repeating the command for a destroyed machine removed its replacement.
- **Cause:** the flag was ignored for an active node.
- **Fix:** the flag is refused for an active node that reports.
- **Test:** `TestDiskOfLiveNodeCannotBeDeclaredDestroyed` in `internal/controller`.
