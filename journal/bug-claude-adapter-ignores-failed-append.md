# A Claude query succeeded in an outage, and its turn was lost

- **Found by:** the tester of the framework adapters.
- **Symptom:** The next query lacked the prompt and the reply.
- **Cause:** `TranscriptMirrorBatcher.sendWithRetry` of the Claude Agent SDK 0.3.362 drops a batch after three failures, or after
  one call of 60 s. It catches every error, also that of its own `onError`, and only enqueues `mirror_error`. The store did not
  keep the batch either.
- **Fix:** The store keeps the batch, and stores it in the background and before its next append or load. It discards the batch if
  the transcripts have lost an entry or have another caller's message, because a late branch could hide a newer turn or recreate a deleted session. The
  manual's sample throws at `mirror_error`.
- **Remaining:** A store cannot fail a query: the batcher ignores both a rejection and a call that never ends. So the turn is
  still lost if the process ends during the outage, or if another worker resumes the session first. Only the application's check
  of `mirror_error` reveals that.
- **Measured:** The tester's script resumes on another worker as soon as the cluster returns, and still showed the loss in 7 of 8
  runs. With a pause of 3 s before that query, 3 of 3 runs kept the turn.
- **Rejected:** An `append` that retries until it succeeds would ignore the client's timeout, and the batcher would still continue
  after 60 s.
- **Cost:** Up to 256 MiB per store in an outage. The retries keep the process alive until the client is closed. A failed append
  throws `OutcomeUnknownError` instead of `UnavailableError`.
- **Test:** `sdk/typescript/test/claude-outages.test.ts`.
