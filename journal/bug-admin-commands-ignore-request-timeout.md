# Admin commands ignored `--request-timeout`

- **Found by:** a tester of the core, as a lead.
- **Symptom:** `split --request-timeout 20s` still waited after 40 s, and printed only "error reading from server: EOF" when its node crashed.
- **Cause:** each command had to apply the flag itself. `split`, `decommission`, `init` and `recover` did not, so a paused node blocked them.
- **Fix:** the function that sends all admin calls applies it. After a timeout or a lost connection, the error names the node, and says that
  the request may have been executed. `init`, `recover` and `split` have no default timeout, because a healthy cluster can need over 30 s.
- **Cost:** `QCOMMIT_REQUEST_TIMEOUT` now also bounds these commands.
- **Test:** `TestAdminCommandsReportTimeoutAndLostConnection`.
