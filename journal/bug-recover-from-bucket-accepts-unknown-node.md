# `recover --from-bucket` ignored an unknown lost node

- **Found by:** the second tester of the operator's tools, by reading.
- **Symptom:** with the lost nodes of one cluster and the endpoints of another, the command ended and restored the healthy cluster.
- **Cause:** the names were used only to excuse silent nodes.
- **Fix:** a name that neither the map nor the bucket records is refused before any change.
- **Unchanged:** a named node that answers takes part, so its commits are flushed. It may be an empty node at a lost one's address.
- **Cost:** none.
- **Test:** `TestRecoverFromBucketRefusesUnknownLostNode`.
