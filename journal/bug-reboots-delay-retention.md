# Reboots delayed retention (open for a reboot of all voters)

- **Found by:** the developer who fixed [the same for restarts](bug-expired-sessions-outlive-retention.md).
- **Symptom:** in the simulation, a session with a retention of 20 minutes was readable after 30, if one machine at a time or all of them rebooted often.
- **Cause:** a rebooted replica knew no time before its start. As the leader it discarded its downtime, and the running time since the last manifest.
- **Fix:** a node saves the monotonic age of each manifest, which is a lower bound after any reboot. A leader records its own time in the manifest when a voter returns.
- **Cost:** with a retention, a WAL record every 15 s, or more often below 4 minutes. Up to one manifest per partition for each election or returned voter.
- **Test:** `TestRebootsNeitherPostponeNorAdvanceRetention`, in which all clocks also jump by two days.

## No fix for the downtime of all voters

No monotonic clock spans it. The nodes read the same disks and clocks after a day of downtime as after a quick reboot that corrects clocks which were a day slow.
Counting that day in the second case deletes live sessions. The store's clock is no independent evidence, because it can share the machines or their time server.
