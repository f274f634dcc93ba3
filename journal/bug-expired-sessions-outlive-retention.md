# Repeated downtime delayed retention

- **Found by:** the tester of backups and restores.
- **Symptom:** with a retention of 40 s and two stops of 30 s, a session was readable after 95 s. Release 0.3.0 deleted it.
- **Cause:** the [clock samples](bug-clock-jumps-expire-live-sessions.md) counted only the monotonic time of one process.
- **Fix:** a node saves, on the kernel's monotonic clock and under its boot ID, when each replica applied its newest manifest. The next process continues from there.
- **Cost:** with a retention, at most one WAL record per second, of 16 bytes per replica.
- **Limit:** [reboots](bug-reboots-delay-retention.md).
- **Rejected, without a trial:** the store's timestamps. A store on the same machines or time server jumps with the nodes.
- **Test:** `TestRestartsNeitherPostponeNorAdvanceRetention`, in which all clocks also jump by two days.
