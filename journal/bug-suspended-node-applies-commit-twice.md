# A suspended node could apply an HTTP write twice

- **Found by:** the developer of the SDKs' retries, by reading the code. It was reproduced with real servers and a fake leader, not with a suspended machine.
  No release had the bug.
- **Symptom:** a write without `commit_id` had an attempt with an unknown outcome, and its retry was refused as expired. The node sent it again with another ID.
- **Cause:** [that replacement](bug-wrong-clock-refuses-http-writes.md) relied on the age of the call, which omits a suspension that stops both clocks.
- **Fix:** the node replaces the ID only if no attempt can have taken effect. A forwarder or gateway prefixes the leader's message after an unknown outcome,
  and only the unchanged message counts. Gateways of 0.3.0 do not, so an expired ID is replaced only once every node is upgraded.
- **Cost:** through a node with a slow clock, a write gets `outcome_unknown` if its leader fails, or during an upgrade. In 0.3.0 it always did.
- **Second cause:** the replacement had no time, so only their age protected its own retries. It is now dated by the cluster's time in the leader's refusal,
  and expires like any generated ID. The cost: such writes fail, as in 0.3.0, while [the cluster's time repeats](bug-repeated-time-refuses-generated-ids.md).
- **Tests:** `TestGeneratedIDIsNotReplacedAfterUnknownOutcome`, `TestExpiredGeneratedIDIsNotReplacedBesideOldGateways`,
  `TestWriteWithoutCommitIDSurvivesWrongClock` and `TestRefusalOfCommitIDTimeHasClusterTime`.
