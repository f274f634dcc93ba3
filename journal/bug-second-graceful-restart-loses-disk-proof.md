# A second graceful restart in a store outage loses the disk proof

Open.

- **Found by:** the tester of the rejoin fixes.
- **Symptom:** beside a dead node, a node shuts down, its machine reboots, and it starts in a store outage. After one more graceful
  restart, their partitions wait for `recover` or the dead node, even when the store has returned. No commit is lost.
- **Cause:** the middle boot cannot write its witness record, so it has no proof and announces no shutdown. Its peers replace the
  recorded shutdown with that boot. A second reboot also removes the position file, which links that boot to the shutdown.
- **Rejected by analysis, because each adds a false proof:**
  - Peers keep the last shutdown beside the last boot, and a boot without a proof announces its link to that shutdown. A snapshot of that
    boot's end then has a proof from any peer that has not stored the later boots.
  - The position file keeps the peer's confirmation. A directory that stayed behind after a move then has a proof without any peer.
    This also leaves the case of the second reboot open.
