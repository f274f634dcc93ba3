# A token could have the audit name of the nodes

- **Found by:** the tester who followed up earlier leads.
- **Symptom:** The deletes of a token named `node` were audited like those of the cluster.
- **Cause:** The name was not reserved.
- **Fix:** `add-token` refuses it. An existing token stays valid, and is `token:node` in logs, metrics and queues.
- **Cost:** None.
- **Test:** `TestTokenNeverHasTheNameOfNodes`
