# Three healthy nodes refused commits after a blocked flush

- **Found by** the tester of full disks. The store failed again before the manifest's PUT, and every commit got `unavailable` until it returned.
- **Cause.** The leader refused all writes until the publication, although only those that the snapshot had committed were on one disk.
- **Fix.** It refuses only the retries of those versions, until they are published or a replica that was sent no such snapshot has synced them.
- **Test.** `TestCommitsResumeBeforePublicationOfBlockedFlush`. `TestRetryOfBlockedWriteWaitsForPublication` covers the remaining refusal.
- **Cost.** Two comparisons per retry.
