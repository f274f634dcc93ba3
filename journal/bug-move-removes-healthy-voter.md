# A move removed a healthy voter while another was down

- **Found by:** the tester of membership changes, by reading the code. The simulation confirmed it.
- **Symptom:** A decommissioning deleted a healthy replica although one of the other voters was down, which left two running
  copies.
- **Cause:** The leader required only a current majority of the remaining voters.
- **Fix:** A learner replaces a live voter only while all voters are in contact, and a live learner is removed only then. If
  the silent voter's node is declared dead, the learner replaces that voter instead. Otherwise waiting moves could use up the
  copies that a node receives at a time, and block the repair.
- **Cost:** Moves and `decommission` wait until the silent node returns or is replaced.
- **Tests:** `TestMoveKeepsHealthyVoterWhileAnotherIsDown` in `test/simulation`, and
  `TestLearnerReplacesDeadVoterBeforeHealthyOne` in `internal/replication`.
