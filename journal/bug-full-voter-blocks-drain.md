# A full voter still blocks the drain in three cases

All cases are now one stated limit, and this flush is [deleted](full-voter.md).

- **Found by:** the author of the [blocked leader's flush](bug-lagging-full-voter-blocks-drain.md). The simulation shows each case.
- **Symptom:** one voter is down, and another has a full disk. The partition neither commits nor flushes until the first returns or the disk
  has space, although the store works. No commit is lost.
- **Why each stays open:** the flush is refused on purpose, because it would be unsafe. No other design was built.

| Case | With a snapshot | Test, which fails with `-known-bugs` |
| --- | --- | --- |
| An uncommitted split | The voter would start the right half empty, and so discard its copy of that half's commits. A manifest for each half needs a second log, which exists only after the commit. | `TestBacklogDrainsBehindUncommittedSplit` |
| A move whose quorum needs two full voters | The first installation would not commit the log, but a replica takes its snapshot as committed. A leader without those entries could still be elected. | `TestBacklogDrainsBesideTwoFullVoters` |
| A full voter of release 0.3.0 | It takes every snapshot's manifest as published, so as the next leader it would confirm a flush that the bucket lacks. An upgrade of that voter removes this case. | `TestBacklogDrainsBesideFullVoterOfOldRelease` |
