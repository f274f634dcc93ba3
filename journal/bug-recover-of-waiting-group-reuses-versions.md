# A `recover` of waiting groups gave out versions and writer epochs again

- **Found by:** the tester of membership.
- **Symptom:** after one disk was destroyed and another rolled back, two clients had the same writer epoch, and a conditional commit
  succeeded on messages that its client had never seen.
- **Cause:** only a forced group got a Recovery entry. A group that kept its quorum was just told of the loss.
- **Fix:** if a partition has no leader, and a named node and one other voter are a quorum, `recover` appends the Recovery entry to the log
  of the newest voter, uncommitted and after a term gap. It does so before any replica learns of the loss. Every remaining quorum includes
  that voter, so only its log can be elected, and Raft commits the entry before any write.
- **Rejected:** forcing these groups, which leaves one copy after an ordinary power loss with one dead node. A durable flag on every
  replica that makes the next leader propose the entry: it needs new state, and a leader that changes its generation while it runs.
- **Cost:** those partitions end their writer epochs and their clients reload, also if nothing was lost, which no survivor can know.
  The history checker did not know that, and failed 3 of 500 seeds. The simulated operator now records each such command, which can end a
  session's epoch once and explains nothing else.
- **Limits:** the right half of a split that no survivor has applied gets no entry. Neither does a replica on release 0.5.0, nor a
  partition whose lost node starts and retires after a command that was interrupted between the revocation and the entry.
- **Tests:** `TestRecoverOfWaitingGroupsInvalidatesVersionsOfLostCommits`, `TestRecoverOfGroupsWithLeaderKeepsHistory`.
