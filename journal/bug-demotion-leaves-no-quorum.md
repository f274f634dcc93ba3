# The demotion of a briefly disconnected voter left no quorum

- **Found by:** the random fault simulation.
- **Symptom:** A partition stopped permanently with two voters and two learners. The disk of one voter had been emptied.
- **Cause:** During a move, the leader checked the other voters only if the outgoing voter was in contact. One voter was lost, and
  the outgoing one was disconnected at one tick. The restarted leader had no entry version of the lost voter, so it used no joint
  configuration and demoted the outgoing voter. That voter acknowledged the entry, and every later quorum needed the lost voter.
- **Fix:** No voter is replaced while another is silent. Every demotion outside a joint configuration requires a current majority
  of the remaining voters.
- **Cost:** In a group with a member of release 0.3.0, a repair waits until the other follower is current.
- **Limit:** Such a group still has two voters between the demotion and the promotion, and needs both.
- **Test:** `TestSilentVoterIsReplacedOnlyWhileOtherVotersRespond` in `internal/replication`.
