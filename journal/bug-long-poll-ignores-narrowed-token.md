# A waiting long poll ignored a narrowed token

- **Found by:** the tester who followed up earlier leads.
- **Symptom:** A long poll returned a message that was committed after its token had lost the session.
- **Cause:** The check after the wait discarded the current principal.
- **Fix:** `reauthorizeQuery` authorizes the request with it.
- **Cost:** None.
- **Test:** `TestLongPollReturnsNothingOutsideANarrowedPrefix`
