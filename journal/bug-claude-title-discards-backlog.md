# A title made the Claude store discard a turn

- **Found by:** the reviewer of the adapters' fixes.
- **Symptom:** Another worker renamed a session as the cluster returned from an outage, and the turn of that outage was lost.
- **Cause:** Any entry of another caller counted as a continuation of the conversation.
- **Fix:** Only an entry with a `parentUuid` does.
- **Cost:** A title in the failed batch follows the newer one.
- **Rejected:** Testing for a `uuid`, which was the first attempt: the entry of `renameSession` has one.
- **Test:** `sdk/typescript/test/claude-outages.test.ts`.
