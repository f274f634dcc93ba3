# Old disks serve deleted data and lose commits

- **Found by:** the tester of the documented limits.
- **Symptom:** all disks returned to snapshots during a store outage. The cluster served a deleted session and reused an index. In the
  simulation, one old disk with a false [proof](../docs/guarantees.md#rejoin) also lost a commit beside a silent voter.
- **Cause:** a replica served after 3 s without the bucket, even if its position file contradicted its disk. A shutdown record stayed valid
  for a snapshot of that shutdown while later boots acknowledged commits. Peers forgot those boots when they restarted.
- **Fix:**
  - A node with evidence of a rollback waits for the bucket without a timeout, unless an intact voter reports. The evidence survives a
    restart of the process, and spreads to the voters that have no proof of their own (`rollbackevidence.go`).
  - A shutdown record counts only after the new boot has written its witness record, and replaces the proof in the position file.
  - Each node stores the last boot of its peers in its WAL. A disk that lacks that boot loses its proof (`peerboots.go`).
- **Tests:** `TestOldDisksWaitForStoreIfOnePositionFileRevealsThem` and `TestCopyFromEarlierBootFormsNoQuorum` in the simulation.
  `TestCommitOnOldDisksCanBeExtracted` required the wrong answer, and now removes the position files first.
- **Cost:** one WAL record for each boot of a peer. After a recorded shutdown, a start beside a dead node needs a successful PUT.
- **Failed attempt:** retiring a disk that lacks a stored boot. After a power loss, the other two voters then needed `recover`, whereas
  they repair that disk if it keeps its identity. `TestDiskFromBeforeInitializationDoesNotElectShorterLog` showed it.

## What remains

If every machine has also rebooted, the disks, the memory and the network are exactly those after a power loss at the time of the
snapshots. No rule can tell the two apart without the store. Waiting in both cases would stop all commits after a power loss in an outage,
which is within the fault model, to detect some rollbacks of all disks, which are not. The script now shows this case.

A proof is still false if neither the bucket nor the reachable voter has recorded any later boot. To those two, the start equals a restart
beside a dead node, which must be served. `TestUnwitnessedRollbackWithFalseProofLosesEntry` has the counterexample.
The script loses a commit from a store outage while its only remaining holder is down: with two snapshots of a clean shutdown
(`--variant two-disks`), and with one snapshot that includes the position file (`--variant one-disk`).
