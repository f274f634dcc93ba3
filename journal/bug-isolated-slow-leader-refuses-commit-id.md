# One slow clock refused a correctly dated commit ID

- **Found by:** `TestRandomFaults`.
- **Symptom:** a leader with a slow clock answered `invalid_argument` just after both followers had stopped.
- **Cause:** voters out of contact do not count for the commit time, so the leader compared the ID with its own clock alone.
- **Fix:** without a second clock, such an ID gets `unavailable`, which clients retry. A group with one voter still decides alone.
- **Cost:** one comparison per write.
- **Test:** `TestSlowLeaderWithoutFollowersDoesNotInvalidateCommitID`.
