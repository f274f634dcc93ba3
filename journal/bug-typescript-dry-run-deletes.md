# A TypeScript dry run deleted its sessions

- **Found by:** the tester of the SDKs.
- **Symptom:** setting `dryRun` to false in the options of a pending call made it delete.
- **Cause:** methods read their options after an `await`, and generators at their first iteration.
- **Fix:** every such method, and `connect`, copies its options before it returns.
- **Cost:** one shallow copy per such call.
- **Test:** "a dry run and iterators keep the options of their call" in `delete-prefix.test.ts`.
