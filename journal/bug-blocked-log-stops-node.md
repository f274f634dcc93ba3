# The reader of the log could hang or end a node

- **Found by:** the tester who tried public reports about similar systems.
- **Symptom:** With a stalled pipe as standard error, a node hung at its next election. With a closed one, SIGPIPE ended it.
- **Cause:** The event loop wrote its records synchronously.
- **Fix:** All records pass through a queue of 16 MiB, and `node` ignores SIGPIPE. Omitted records are counted in a later one.
- **Cost:** A crash loses the queued records. An exit waits up to 5 s for a stalled reader.
- **Test:** `TestNodeDoesNotDependOnTheReaderOfItsLog`.
