# A backup's repair overwrote intact extents

- **Found by:** the tester of the operator's tools.
- **Symptom:** With damage in both copies of an object, a backup destroyed sessions of earlier backups.
- **Cause:** The source's bytes replaced the target's without a check.
- **Fix:** A repair appends missing bytes, and replaces only extents whose checksum is valid in the source. Two GETs of the target must
  agree first.
- **Cost:** Two more GETs and one scan of the index per repaired object.
- **Test:** `TestRepairOverwritesNoIntactExtent`.
