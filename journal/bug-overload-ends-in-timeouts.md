# An overload ends in timeouts instead of refusals (partly fixed)

- **Found by:** The benchmarks in [fair-queue.md](fair-queue.md). The simulation has no sockets, and does not show it.
- **Symptom:** Three real nodes that shared one core were offered 70,000 commits/s with a timeout of 2 s for 15 s. 121,665 commits ended with
  `outcome_unknown` instead of `unavailable`. With 1,000 clients and 40,000/s, 551,871 did, and fewer than 1,000 per second succeeded from the third second on.

| Cause | Fix | Test |
| --- | --- | --- |
| A connection's goroutine returned to the poller after a window with little progress, which reset its measure of unread input | It stays until it has caught up | |
| At most half of a timeout is deducted for the time in the sockets, because that may be one stall | Repeated passes of that length cause a refusal on arrival, as does [a measured age](bug-busy-connection-refuses-timely-commits.md) of three quarters | `TestRequestsThatAgeInOneSocketAreRefused`, `TestRequestsThatAgeInLongPassesAreRefused`, `TestOneStallOfTheReceiverRefusesNothing` |
| Receivers queued requests faster than the dispatcher removed expired ones. It admitted none, so the rule for a lasting excess never started. | Receivers yield after each batch. While an expired request is 100 ms overdue, clients with a backlog are refused on arrival. | `TestLateDispatcherCausesRefusalsOnArrival` |
| The predicted execution time counted for at most a quarter of the timeout | It counts for half | `TestExpiryAllowsForAnExecutionOfHalfTheTimeout` |
| An HTTP request's wait for memory ignored its timeout | The timeout includes that wait, [but not the upload](bug-expired-http-upload-is-executed.md) | `TestHTTPRequestThatWaitsForMemoryIsRefusedWithinItsTimeout` |

- **Wrong guess:** That the sockets were the whole cause. The first two fixes alone raised the timeouts, to 275,015 in one run. The ages of the commit IDs
  showed 198,000 refusals that left the queue over 0.75 s late. The refusal for an overdue request gave 59,634, and with the yield 9,546, in single runs.
- **Result:** The machine had a load average of about 80 on 32 cores, and alternating runs differed tenfold in both directions. So both builds ran at
  once for 15 s, with one node of each on the same core.

| Offered load | Timeouts before | After | Acknowledged per second before | After |
| --- | --- | --- | --- | --- |
| 25,000/s from 500 clients | 94,364; 1,427; 145,259 | 69,602; 4,648; 30,297 | 9,792; 18,357; 7,553 | 9,743; 16,601; 11,404 |
| 60,000/s from 5 clients | 10,461; 5,398; 63,948 | 6,462; 4,195; 12,043 | 22,826; 22,700; 17,162 | 26,065; 20,181; 16,146 |

- **Cost:** One reading of the clock per message that a connection's own goroutine receives.
- **Open:** A node that cannot even read and refuse its input in time cannot prevent timeouts. Its clients then also miss their pings, reconnect and
  send again. Only SDKs that stop sending could fix that; [a prototype](fair-queue.md#options-for-goodput) lowered the arrivals by a third to a half. A stream's
  request also has no known timeout while it waits for memory.
- **Script:** `test/knownbugs/known/overload-ends-in-timeouts.py`
