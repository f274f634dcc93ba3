# A follower with a blocked fork received the leadership

- **Found by:** the tester of membership changes.
- **Symptom:** One follower's WAL reads stalled during a split. The balancer made it the leader, and it neither served nor
  stepped down.
- **Cause:** A transfer required only that the recipient had appended the log. A leader that had not applied its log could
  start no transfer.
- **Fix:** A replica reports whether committed entries wait for a read or for memory, and then receives no transfer. A leader
  whose entries wait for more than 400 ms transfers the leadership, even if it has not started to serve.
- **Cost:** None measured.
- **Tests:** `TestReplicaWithBlockedSplitReceivesNoLeadership` and `TestElectedReplicaWithBlockedSplitHandsOver` in
  `test/simulation`.
