# A TypeScript writer failed at its client's in-flight limit

- **Found by:** the reviewer of the design.
- **Symptom:** a batch got `BufferFullError` at once, which ended its writer.
- **Cause:** batches were admitted like new calls.
- **Fix:** they count toward the limits, but are not refused. Their memory is already held, and bounded by their writer.
- **Cost:** writers can take a client beyond `maxInFlightCount`, by 4 commits each.
- **Rejected:** a queue for capacity, as in Go. It would save no memory.
- **Tests:** "sends its batches while the client is at its in-flight limit".
