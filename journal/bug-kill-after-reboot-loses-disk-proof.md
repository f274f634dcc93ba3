# A killed process lost the disk proof after a reboot in a store outage

- **Found by:** the tester of the core, on real nodes.
- **Symptom:** beside a dead node and in a store outage, a node rebooted gracefully, and its next process was killed. Their partitions then
  waited for `recover`, even when the store had returned. No commit was lost.
- **Cause:** the peer discarded the shutdown record once the middle boot had received it, and that boot had it only in memory.
- **Fix:** a peer keeps the newest shutdown record until the next one, as the bucket does, and sends it in every report. It counts only
  if it names the previous boot or the one that the position file links to, and the disk has the later boots that the peer knows.
- **Tests:** "reboot and kill in an outage" of `TestRestartBesideDeadNodeNeedsNoOperator`. The model in
  `TestDiskProofIsFalseOnlyWithoutOneOfItsRules` has the rule, and finds no false proof.
- **Cost:** one more position in each report and each stored record of a peer.
