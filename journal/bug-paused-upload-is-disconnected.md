# A client that paused in a large upload was disconnected

- **Found by:** The review of changed fault tests. The upload flood of `TestConcurrentLargeCommitsStayWithinTheMemoryCap` had been given small send
  buffers, because the node had closed its connections as stalled.
- **Symptom:** 20 of 40 concurrent commits of 16 MB paused for 4 s. The node closed all 20 connections, although the others had timeouts of
  5 minutes. The commits had no effect.
- **Cause:** While requests wait for memory, a client that holds some may pause for at most 2 s, and only closing its connection freed that memory.
- **Fix:** The incomplete body moves to an unlinked file in the data directory, and waits for memory again when it is complete. The client keeps
  the ordinary stall timeout. The file has a checksum, and a key that exists only in memory, so its blocks need no erasure. All three protocols now
  receive bodies with one function.
- **Limits:** A client is still disconnected if the spool's 2 GiB are taken, if the disk has less than 4 GiB free, or if it does not read its responses.
- **Cost:** One more copy of each body beyond its first 16 KiB. Frames that the poller handles are unaffected.
- **Tests:** `TestPausedUploadReleasesItsMemoryAndSucceeds` and `TestDamagedSpoolFileIsNotCommitted`. The flood has its default send buffers again.
- **Failed attempt:** A client got half of the time that the most urgent waiting request had left, without the bound of 2 s. Clients that never resume
  then blocked healthy ones for as long. The node cannot distinguish the two kinds while they pause.
