# A node reported that it had no contact with itself

- **Found by:** the tester of the operator's tools.
- **Symptom:** After one disk was restored from a snapshot and rebuilt, status reported `partition_underreplicated` for a minute.
- **Cause:** The new identity sent frames to its retired one, at its own address. The answer to those created a peer for the node itself.
- **Fix:** The node does not answer its own frames.
- **Cost:** None.
- **Test:** `shard`: `TestFrameToOwnRetiredIdentityCreatesNoPeer`.
