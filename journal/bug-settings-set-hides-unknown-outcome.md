# `settings set` did not report an unknown outcome

- **Found by:** the comparison of the docs with the code.
- **Symptom:** after a timeout, a signal or a lost connection, the error looked like a refusal, although a new retention could take effect.
- **Cause:** the command printed only the message of the gRPC status.
- **Fix:** unless it has reached no node, it adds that the change can take effect, and how to check that.
- **Cost:** none.
- **Test:** `TestSettingsSetReportsAnUnknownOutcome`.
