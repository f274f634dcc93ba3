# A controller election hid a lagging voter

- **Found by:** a tester.
- **Symptom:** for up to 5 s after the controller leader's restart, status had no problem while a voter lagged behind a failed link.
- **Cause:** only the controller leader measured for how long a replica had lagged, and each new leader started at zero.
- **Fix:** a group's leader also measures that duration, and reports it. A status without the controller uses it too.
- **Rejected:** trusting a new leader's first report of a lag. Every election and start has short lags, which would become problems.
- **Cost:** a few bytes per lagging follower in a report. A new leader of the group, or one of release 0.3, knows no earlier lag. A follower that appends
  but does not apply is still measured only by the controller.
- **Test:** `controller`: `TestNewControllerLeaderKnowsEarlierLag`.
- **Second cause:** a restart also moves leaderships. That ends every old lag and can start a new one, which takes 5 s to detect.
- **Second fix:** every replica reports the members with which its node has had no contact for 5 s. Status names a failed link between two voters,
  whoever leads, also between followers. `TestStatusReportsFailedLinkUnderEveryLeader` in the simulation shows it.
- **Limit:** a link is measured again from zero if both of its ends restart, and not at all between two nodes of release 0.3.
