# A large unknown field ended the forwarding connection

- **Found by:** the tester of access control and resource bounds.
- **Symptom:** A unary `Delete` of 32 MiB through a follower hung, and delayed the commits of other tokens.
- **Cause:** Unknown fields were forwarded, so the frame exceeded the limit of the leader.
- **Fix:** They are dropped after decoding.
- **Cost:** None.
- **Test:** `TestUnknownFieldsAreNotForwarded`
