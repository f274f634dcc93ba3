# A retired copy of a disk made its running original count as lost

- **Found by:** the tester of memberships.
- **Symptom:** A copy of A had retired at another address. Much later A was down, B returned to a snapshot, and the check omitted
  A.
- **Cause:** Any live peer that had given up an ID made that voter lost, for the whole boot of the peer.
- **Fix:** Only a peer at the address of the member counts, because the original cannot run there too.
- **Cost:** If all voters restart and one returns from a snapshot at a new address, the other two wait for `recover`.
- **Rejected:** Deleting the inference: one restored disk in a restart of all nodes would need an operator.
- **Tests:** `shard`: `TestOnlyCopyAtTheAddressOfAMemberShowsThatItHasRetired`.
