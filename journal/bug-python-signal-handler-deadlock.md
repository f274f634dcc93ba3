# A Python signal handler deadlocked if it interrupted `list()`

- **Found by:** the tester of the SDKs.
- **Symptom:** the handler's commit and the I/O thread hung without a timeout.
- **Cause:** the interrupted thread held the lock of a `concurrent.futures.Future`, which the I/O thread needed.
- **Fix:** blocking calls wait on a plain lock that the I/O thread only releases.
- **Cost:** none.
- **Test:** `test_handler_may_call_whenever_list_holds_a_lock`.
