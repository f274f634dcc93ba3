# `extract --store` skipped a session that was created again after the restore

- **Found by:** the tester of the fix for [removed messages](bug-extract-returns-removed-messages.md), which had caused it.
- **Symptom:** a session's first commits were unflushed, and its client continued after the restore. `extract` omitted them.
- **Cause:** a creation sets the rewrite version, so the second creation looked like a truncation of the first.
- **Fix:** the manifest shows which versions a restore has dropped. No later rewrite can have removed the messages of a dropped creation.
- **Cost:** such messages are also printed if the client has replaced or deleted the second session and written to it again.
  They are therefore [printed only if the operator selects them](bug-extract-prints-erased-session.md).
- **Test:** `TestDroppedCreationDoesNotConflictWithSecondCreation`.
