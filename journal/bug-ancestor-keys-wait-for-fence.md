# The keys of a split's parent waited for an unrelated fence

- **Found by:** the simulation (seed 901560).
- **Symptom:** with a deadline of 10 s, an index file of a split's parent held removed metadata 0.4 s too long.
- **Cause:** a search for orphans that found candidates of the partition itself first published a fence for them, and only then the edit with the ancestor's keys.
  A change of leader interrupted one search, and left such candidates to the next.
- **Fix:** a search that has keys of an ancestor waits for no fence. The partition's own candidates [follow in another search](bug-own-orphans-starve-after-split.md) at the next poll.
- **Failed attempt:** leaving them to the next check interval delayed the collection of a lost leader's uploads by 5 minutes.
- **Cost:** one more listing after a split or a restore.
- **Test:** `compaction`: `TestAncestorKeysDoNotWaitForFence`. With the fix enabled only from that split on, the seed deletes the file 1.8 s earlier.
