# A running Claude query recreated its deleted session

- **Found by:** the tester of the framework adapters, from the code.
- **Symptom:** After a deletion or an expiry during a query, the session existed again, without its TTL and its earlier entries.
- **Cause:** After the conflict, the append read the empty session and created it.
- **Fix:** The store remembers the `uuid`s that a session has lost, and refuses entries whose `parentUuid` is one of them. An
  import starts with the root entry, and so is accepted.
- **Rejected:** Refusing every unknown parent would also refuse a query that resumes a local transcript with a new store.
- **Cost:** The check needs the session in the store's cache. A first batch without any `uuid`, such as a title, is accepted.
- **Test:** `sdk/typescript/test/claude-outages.test.ts`: does not let a query recreate its deleted session.
