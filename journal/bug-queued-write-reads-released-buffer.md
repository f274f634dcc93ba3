# queued-write-reads-released-buffer

**Found by** the race detector in CI, in `TestFramedProtocol/waiting_writes`. It failed only in some runs.

**Cause.** The fix of [slow-upload-with-commit-id-never-succeeds](bug-slow-upload-with-commit-id-never-succeeds.md) read the size of a
batch from its pooled buffer. A queued write with its own copy of the data holds no reference to that buffer, so it could read the size
of another batch, and get a wrong allowance for its upload time. No release had the bug.

**Fix.** `receivedBatch` stores its size, and clears its buffer when the last reference ends. A later use then fails in every run.

**Test.** `TestWaitingWritesAreServedInOrder` and `TestGatewayForwardsQueuedWritesAfterTheirBatchIsReleased` panic
if the buffer is cleared and the size is still read from it.
