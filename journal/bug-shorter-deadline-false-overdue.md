# A shorter erase deadline made earlier removals overdue at once

- **Found by:** the tester of leads.
- **Symptom:** `erasure_overdue` right after `settings set --erase-deadline`.
- **Cause:** Status compared every age with the new deadline.
- **Fix:** The map records the change, and the previous deadline applies until the new one has passed since then.
- **Cost:** Two fields in the map.
- **Test:** `TestShorterEraseDeadlineCountsFromItsChange`.
