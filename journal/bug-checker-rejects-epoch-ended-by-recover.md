# The history checker found no order for a session whose writer epoch a `recover` had ended

- **Found by:** seed 15 of `TestRandomFaults` at `5ecf8c48`. The checker was wrong.
- **Symptom:** "no sequential order" for `turn/0`, which had a TTL and was later absent.
- **Wrong guess:** the expiration, or the removed exemption for sessions that a restored cluster expires. The longest valid order ends much earlier,
  before a stat without `writer_epoch`.
- **Cause:** the simulated operator ran `recover` at second 20, which [ends the epochs](bug-recover-of-waiting-group-reuses-versions.md) of waiting groups.
- **Fix:** `f28ca906` models that. With only its changes to the checker and the simulation, the seed has the same log up to the former failure, and passes.
- **A flaw in that fix:** the operator deleted the record of a `recover` without an effect from the history. That shifted the operations of the writes in flight,
  whose results were then not recorded, so the checker saw unknown outcomes and checked less. The record now stays, marked as having no effect.
- **Test:** `history`: the three cases of `TestCheckWriters` with a recovery.
