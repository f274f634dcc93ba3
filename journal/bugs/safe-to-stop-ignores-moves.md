# `status --safe-to-stop` ignored pending moves

During a decommission, it allowed the stop of a voter together with the node that was about to receive the replicas. The controller continued to move replicas there
during the shutdown delay, and half of the partitions lost their quorum until a node returned. No commit was lost.

The check counted only the present voters. It now also counts each group's target, and assumes that a stopping node replaces a leaving one. That can refuse a harmless
stop until the decommission ends. Balancing moves that are planned after the answer are still not covered, because the answer reserves nothing.

Test: `TestStopNeedsQuorumAfterPendingMoves`.
