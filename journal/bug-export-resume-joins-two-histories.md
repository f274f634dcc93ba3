# export --resume continued in another backup or cluster

- **Found by:** the tester of the operator's tools.
- **Symptom:** The joined output was a complete export of neither source, with exit status 0.
- **Cause:** The token did not identify its source.
- **Fix:** It has the cluster ID, the generation and the backup ID. `latest` continues in the token's backup, and any other difference is
  refused.
- **Cost:** One GET and one LIST per export. Tokens of older releases are not checked.
- **Test:** `TestExportResumesOnlyInItsSource`.
