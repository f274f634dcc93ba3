# A stalled disk kept its former partner from rejoining

- **Found by:** the tester of the rejoin check.
- **Symptom:** C could not sync the deletion of its exclusion record. When its partner B restarted, no partition had a leader.
- **Cause:** C sent its partner no report until that sync, and B would have rejected one with the record.
- **Fix:** C reports the record that its disk has. If C has not deleted it after 1 s, B writes the tombstone of its own ID in it,
  and uses the report without the record.
- **Cost:** This needs the store.
- **Rejected:** Excluding C: A gets its reports, so only B finds it silent.
- **Tests:** `TestRestartBesideStalledFormerPartnerNeedsNoOperator`; `rejoinmodel` checks the rule, and fails without the
  tombstone.
