# A retired copy removed the running node's position file

- **Found by:** the tester of the rejoin fixes.
- **Symptom:** a node moved to another directory on its machine, and the old directory started once and retired. After a later crash of
  the moved process beside a dead node, their partitions waited for `recover`.
- **Cause:** the file is named by the node ID, and the retired process removed it while the running one had it open.
- **Fix:** each process holds a shared `flock` on the file. A retired one removes it only if it gets the exclusive lock.
- **Rejected:** an exclusive lock at the start. The second process could then acknowledge entries that the file omits, which is a false proof.
- **Test:** `TestRetiredCopyKeepsPositionFileOfRunningNode`.
- **Cost:** none on the commit path. The copy's start still overwrites the record, so the moved node has no proof in the file until its
  log next advances.
