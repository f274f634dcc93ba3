# The collector deleted the inputs of a corrupt replacement

- **Found by:** the tester of recovery.
- **Symptom:** one wrong bit in the data object of an erasure lost another session, although its input was intact.
- **Cause:** the collector read only the last byte of each replacement.
- **Fix:** it verifies each extent and index page, and rebuilds a corrupt data object from the inputs.
- **Cost:** the output of each merge is read once more before its inputs are deleted, and again with each retry.
- **Test:** `TestCorruptReplacementIsRepairedBeforeItsInputsAreDeleted`.
