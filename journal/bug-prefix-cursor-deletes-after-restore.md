# A prefix delete's cursor deleted sessions created after a restore

- **Found by:** the tester of unconfirmed leads.
- **Symptom:** after a second restore of one backup, an earlier cursor deleted 20 of 20 new sessions.
- **Cause:** the cursor had versions but no cluster, and a restore draws its versions at random.
- **Fix:** the cursor has the cluster ID, and any other cluster refuses it. Nodes of 0.3.0 still parse it. Cursors that they
  create have no ID and are accepted.
- **Cost:** an operation that a restore interrupts must be started again.
- **Test:** `TestCursorOfAnotherClusterIsRefused`.
