# A filling buffer serialized the uploads of a partition whose erasure was waiting for them

- **Found by:** seed 9100073 of `TestRandomFaults` at `3728e5f`. The product was wrong.
- **Symptom:** with an available store and no fault, an object held a removed message after a deadline of 10 s. The partition was
  throttling its commits, but the age of its backlog rose to 7.2 s, for a target of 1.25 s.
- **Cause:** above half of its buffer, a node runs a partition's uploads one after the other, so that a store with little bandwidth releases
  space evenly. Here latency was the limit, so the drain rate fell from about 150 to 80 KB/s or less. The backlog that the limiter had admitted then took
  that much longer. Its estimate covers 10 s, so it also kept admitting about as much as drained.
- **Fix:** while a partition's backlog limiter throttles, its uploads take no slot. Retries still do.
- **Result:** with the fix active from second 58 of that seed, the age reaches 3.0 s and the seed passes. A scenario with the seed's settings
  failed 10 of 48 seeds before, and none of 150 afterwards. In the test below, the erasure takes 25 to 29 s instead of 43 to 53 s, in 15 seeds.
- **Cost:** if both the buffer and the backlog limiter throttle, space is released less evenly. With the default deadline, that needs a backlog of 3 hours.
- **Wrong guess:** the seed also spent 6.3 s in the purges of an earlier erasure. Allowing purges only half or a quarter of the deadline
  left the same 10 of 48 seeds failing.
- **Limit:** with store calls of up to 160 ms, 1 of 16 seeds of such a scenario still misses 10 s. While flushes are late, a round is two jobs of 1 to 1.6 s
  each, and the removal waited 3.5 s for its flush and then for the previous round.
- **Test:** `TestErasureMeetsDeadlineBehindBurstThatFillsBuffer`.
