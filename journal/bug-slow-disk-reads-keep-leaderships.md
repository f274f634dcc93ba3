# A leader with slow disk reads kept its partitions

- **Found by:** the tester of the core.
- **Symptom:** With reads of 1.5 s on one node, 199 of 10,500 commits failed and 1,901 took over 1 s, with a healthy status.
- **Cause:** Only one read that was pending for 2 s impaired the node, but a commit has 2 s for all its reads. The impairment also ended
  with that read.
- **Fix:** Reads of over 0.5 s in five consecutive seconds impair the node, until five seconds have none. Meanwhile it reads one block
  of its WAL's control file per second with direct I/O, so that leaderships do not return only because a follower makes no reads.
- **Cost:** One more clock reading per disk read. Faster reads move no leadership, even if they limit the throughput.
- **Test:** `TestLeaderWithSlowDiskReadsHandsOverUntilTheyAreFast` in `test/simulation`.
- **Rejected:** An expired page load as the signal, because an overload or a pause causes one too.
