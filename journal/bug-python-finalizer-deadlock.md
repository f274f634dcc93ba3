# A Python call from a finalizer deadlocked the I/O thread

- **Found by:** the tester of the SDKs.
- **Symptom:** every later call of the process hung beyond its timeout.
- **Cause:** the garbage collector ran the finalizer on the I/O thread, which then waited for itself.
- **Fix:** such a call raises `UnavailableError` without effect. A finalizer that interrupts a wakeup of that thread repeats the
  wakeup.
- **Cost:** a call from a finalizer can fail.
- **Test:** `test_call_on_the_io_thread_fails_and_blocks_no_other`.
