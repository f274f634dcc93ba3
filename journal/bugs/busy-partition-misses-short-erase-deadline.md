# A busy partition misses an erase deadline of 10 s (open)

- **Found by** `TestRandomFaults`, in seed 9500302 at `9eb3a0ba`. It was the only failure of 5,000 seeds.
- **Symptom.** A store outage ends at 20 s, and the partition uploads its backlog until about 34 s. A message is removed by 36.7 s. An object that is written at 37.6 s
  still has it, is first read at 45.5 s, and exists at 46.8 s. Store calls take about 25 to 105 ms. No split or election occurs after 26 s.
- **Cause.** Not established. By its key, the object is the output of a merge, so the erasure probably waits behind the merges that follow the backlog.
- **Test.** `test/knownbugs/busy-partition-misses-short-erase-deadline.py` replays that seed.
