# A delete failed with the `buffer_full` of the commit before it

- **Found by:** the tester of the SDKs.
- **Symptom:** 10 of 10 pipelined deletes failed although the node would have admitted them.
- **Cause:** the SDKs replaced `OUT_OF_ORDER` with the queue's last refusal.
- **Fix:** only a commit inherits that refusal. A delete is sent again.
- **Cost:** none.
- **Test:** the conformance scenario "a delete proceeds after a commit that a full buffer has failed".
