# A writer from a repeated acquisition dropped its first appends

- **Found by:** the tester of the clients.
- **Symptom:** a job ran again with its stored commit ID. Every call succeeded, but as many batches were missing as the first run had sent.
- **Cause:** the repeated acquisition returned the same, still current epoch. The new object started at sequence 1, and took `duplicate` for
  a success.
- **Fix:** an acquisition with the caller's ID is followed by one with a generated ID, on the condition of the first one's epoch. Only one
  call can win that, also among concurrent ones. The writers of the others have failed from the start. They are returned, not thrown,
  because `writer_fenced` from the call would deny that its messages are stored.
- **Cost:** one more commit for such an acquisition. A job that runs again with the same ID gets `writer_fenced`, even if its first run
  appended nothing.
- **Rejected:** see [one-writer-per-epoch.md](one-writer-per-epoch.md).
- **Tests:** the scenarios "a repeated commit ID yields no second writer of one epoch" and "an acquisition whose commit ID is stored never
  reports that it had no effect", in all SDKs.
