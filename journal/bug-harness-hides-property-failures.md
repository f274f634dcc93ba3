# The harness of the storage tests hid failed assertions

- **Found by** a reviewer of a CI log, which had only "invalid data: overrun".
- **Cause:** `treetest.Run` raised every panic again from one line. `rapid` identifies a failure by its traceback, so it accepted a truncated input, which panics too, as a smaller case of the same failure.
- **Fix:** a discarded input and a failure leave through different lines, and a failure carries its original callers. It also takes precedence over an error of the scheduler.
- **Test:** `TestMinimizedInputKeepsItsFailure`.
