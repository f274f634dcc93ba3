# An append that is retried after the deduplication window is stored twice (open)

- **Found by** the reviewer of documented limits. `test/knownbugs/known/late-retry-is-stored-twice.py` shows it.
- **Cause:** for the caller's own ID, `isHarmfulReplay` skips the request table if the session has no removal.
- **Possible fix, not attempted:** always look up the digest, and answer `commit_id_reused`. That costs [3 to 30 µs](replays.md) per such
  commit, and also refuses a new commit that repeats both an ID and its content. A leader of 0.3.0 would still append it.
