# A revoked node that restarted without the store formed a quorum

- **Found by:** the tester of the rejoin fixes.
- **Symptom:** two nodes reached neither the third nor the store. One was killed, and `recover` named both. After the killed one had
  started again, they returned a deleted session and acknowledged a commit that the recovered cluster lacked.
- **Cause:** an [attempt to shorten a wait](bug-restart-in-outage-stops-quorum.md) let a voter's position file replace its witness record
  in a store outage. Only that record has the revocation.
- **Fix:** the rule is undone. A voter omits a silent one only after it has read its witness record. A restarted learner, which may have
  been promoted without knowing it, needs a verified majority of the voters.
- **Tests:** `TestDiskProofReplacesWitnessRecordOnlyForLearnerBesideVerifiedMajority`, and `test/rejoinmodel`, whose false proof again
  applies before the bucket has answered.
- **Cost:** in a store outage, a restart beside a dead node waits for the store or that node, as in release 0.3.0.
