# A restart with a wrong clock made erasures overdue

- **Found by:** the simulation, in 7 of 4,250 seeds.
- **Symptom:** after a clock had jumped and been corrected, status reported `disk_erasure_overdue` or `erasure_overdue` with the size of the jump as
  the age, until the erasure ended.
- **Causes:** a node saves the wall time of its oldest pending removal, and converts it into an age at its next start.
  1. It saved the time of its own slow clock, and a start with a slow clock overwrote a correct saved time.
  2. A start with a fast clock fixed an inflated age on the monotonic clock.
  3. The controller copied that age into the map records of other nodes and of partitions.
- **Fix:** the saved time is never before the removal's commit time or the loaded time. The age follows the wall clock within bounds on the monotonic clock,
  so it shrinks with a correction. The controller subtracts a node's clock lead from its ages, and dates no record while it knows only one clock.
- **Failed attempt:** without the bound by the loaded time, 3 of the 7 seeds still failed.
- **Cost:** a node with a wrong clock can report too low an age. A node that has started with a fast clock reports too high an age until the correction.
- **Test:** `simulation`: `TestRestartWithWrongClockMakesNoErasureOverdue`. The 7 seeds pass with the fix applied to the commit that showed them.
