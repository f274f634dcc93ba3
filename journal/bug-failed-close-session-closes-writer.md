# A `closeSession` that changed nothing still closed the writer

- **Found by:** the tester of the clients.
- **Symptom:** it could not be repeated after an abort or an invalid message, so the session stayed open.
- **Cause:** Go and TypeScript closed the writer whatever the commit's result was.
- **Fix:** the writer stays open if the commit has not entered the buffer.
- **Cost:** none.
- **Tests:** `TestCloseSessionThatWasNotBufferedCanBeRepeated`, "stays open after a closeSession that was aborted before it had space".
