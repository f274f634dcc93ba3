# A voter with a hung disk withheld its rejoin reports

- **Found by:** the tester of the core, on real nodes. It was a regression of [an earlier fix](bug-peer-shutdown-record-proves-old-disk.md).
- **Symptom:** beside a frozen filesystem, a node restarted gracefully in a store outage, or lost power after a graceful restart.
  Commits stopped although all three nodes ran. None was lost.
- **Cause:** the voter sent no report until it had synced the record that replaces the node's shutdown record.
- **Fix:** after 200 ms the voter reports anyway, but first removes its own disk proof from its position file, until that sync ends.
  If it crashes and loses the record, it needs the reports of all voters, so it forms no quorum with a snapshot of the shutdown.
- **Rejected:** accepting such a report without that, if the bucket also has the shutdown record. The voter's record of the later boot is
  then the only evidence against the snapshot.
- **Tests:** `TestCleanRestartBesideStalledLogIsServed`. Without the suspension of the proof, `TestShutdownRecordOfPeerProvesNoOldDisk`
  fails, and the model in `TestReportBeforeSyncNeedsSuspendedProof` finds a lost commit.
- **Cost:** a voter that is killed between such a report and its sync rejoins as after a power loss.
- **Limit:** a voter that missed the announcement of the shutdown still reports before its sync, and keeps its proof. The model omits that case.
