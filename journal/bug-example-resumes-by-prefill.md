# The example's worker could not resume a turn with a hosted model

- **Found by:** the tester who followed users' reports.
- **Symptom:** The worker exited at every start, or the reply had its beginning twice.
- **Cause:** Its request ended with the assistant's partial message, and one turn's error ended the process.
- **Fix:** A user message asks the model to continue. A turn's error is logged, and an outage of the cluster is retried.
- **Cost:** A real model continues only approximately. None was tried.
- **Test:** `sdk/typescript/test/example-models.test.ts`: the worker completes each turn, or marks it as incomplete.
