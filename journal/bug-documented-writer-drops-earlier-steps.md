# The manual's writer loop erased the text of all steps but the last

- **Found by:** the tester who followed users' reports.
- **Symptom:** The closed session lacked the text before a tool call. After a model's error, it closed a partial reply.
- **Cause:** `result.textStream` yields every step, and also ends after an error, but `result.text` is the last step's text.
- **Fix:** The sample joins the deltas itself, and closes the session only after the finish reason `stop`.
- **Cost:** None.
- **Test:** `sdk/typescript/test/example-models.test.ts` runs the sample from the manual.
