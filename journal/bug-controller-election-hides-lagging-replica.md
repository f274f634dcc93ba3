# A controller election hid a lagging voter

- **Found by:** a tester.
- **Symptom:** for up to 5 s after the controller leader's restart, status had no problem while a voter lagged behind a failed link.
- **Cause:** only the controller leader measured for how long a replica had lagged, and each new leader started at zero.
- **Fix:** a group's leader also measures that duration, and reports it. A status without the controller uses it too.
- **Rejected:** trusting a new leader's first report of a lag. Every election and start has short lags, which would become problems.
- **Cost:** a few bytes per lagging follower in a report. A new leader of the group, or one of release 0.3, knows no earlier lag. A follower that appends
  but does not apply is still measured only by the controller.
- **Test:** `controller`: `TestNewControllerLeaderKnowsEarlierLag`.
- **Open:** the script still failed in 1 of 11 runs. A restart also moves leaderships. In the simulation, that ended every old lag and started a new one, which
  takes 5 s to detect. That the script fails for the same reason is inferred. A fix would count the age of the failed link instead of that of the lag.
