# A subclass that omits `runContext` keeps summarized items

- **Found by:** the tester of the adapters.
- **Symptom:** a subclass overrides `addItems(items)` with the signature of release 0.3.0. Its approved run compacts, and the session keeps the
  question, the call and the result after the summary. Nothing is lost. Release 0.3.0 removed them.
- **Cause (by reading):** an append without `runContext` belongs to no run, so the run's own items count as another writer's.
- **Open:** no fix has been attempted. Forwarding `runContext` avoids the bug.
- **Replaced:** The adapter [no longer infers runs](typescript-adapters-without-inference.md). The tests are
  `openai-agents-compaction.test.ts` and `differential-sessions.test.ts`.
