# A direct compaction checked nothing after the object's own rewrite

- **Found by:** the tester of the clients.
- **Symptom:** After `popItem` or `replaceItems`, the summary of a removed item replaced another worker's item. A
  `trimBefore` was not detected either.
- **Cause:** A rewrite discarded the object's last read, and only the index of the last read item was checked.
- **Fix:** Only a read or a direct compaction replaces the source, which also has the index of its first item.
- **Cost:** After its own rewrite, an application must read again before it compacts.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: refuses a direct compaction by the same object.
