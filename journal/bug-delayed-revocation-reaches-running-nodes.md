# A paused `recover` revoked nodes that served again

- **Found by:** the reviewer of the membership fixes.
- **Symptom:** the node that ran `recover A B` was paused for 42 s at the first revocation. A and B started meanwhile, ended their wait for
  the decision, and acknowledged 700 commits, which the command then dropped.
- **Cause:** a node that ends its wait deletes the request, but the command did not read that again after its last check.
- **Fix:** it does so before each further revocation. One late revocation is the loss of one disk, after which the other nodes have every commit.
- **Rejected:** a wait without a timeout, which an interrupted command would make permanent.
- **Cost:** one GET for each named node after the first.
- **Limit:** a node whose DELETE fails starts unnoticed.
- **Test:** `TestRecoverRevokesNoSecondNodeAfterItsRequestIsGone`.
