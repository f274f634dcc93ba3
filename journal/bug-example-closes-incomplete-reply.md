# The example closed a reply as complete after its stream had ended early

- **Found by:** the tester who followed users' reports.
- **Symptom:** The page showed "Done" after 5 of 20 deltas.
- **Cause:** The worker ignored the finish reason.
- **Fix:** Unless that is `stop`, the worker asks the model to continue. After three requests it closes the turn with
  `incompleteReason`.
- **Cost:** Up to two more requests per turn.
- **Test:** `sdk/typescript/test/example-models.test.ts`: the worker completes each turn, or marks it as incomplete.
