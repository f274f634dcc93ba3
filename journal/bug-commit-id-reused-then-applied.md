# A commit failed with `commit_id_reused`, and was stored afterwards

- **Found by:** the tester of the SDKs.
- **Symptom:** a delayed first attempt took effect after its retry had been refused.
- **Cause:** the SDKs treated the refusal as permanent, but it ends with the other request's deduplication record.
- **Fix:** after an uncertain attempt, only the refusal of a late replay (`is_expired`) is conclusive.
- **Cost:** such a call reports `outcome_unknown`.
- **Test:** the conformance scenario "an error after an unknown outcome is final only if no attempt can succeed", which had
  required the unsound rule.
