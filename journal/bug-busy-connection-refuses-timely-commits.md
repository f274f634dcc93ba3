# A connection that was never empty got refusals for timely commits

- **Found by:** The tester of the server. It was a regression of [the fix for timeouts in an overload](bug-overload-ends-in-timeouts.md).
- **Symptom:** One client kept 30 commits of 1 MB and 4 of 100 kB in flight, with a timeout of 10 s and a latency of 1.3 s. After 5 s the small ones were refused until their timeout ended.
- **Cause:** The node took the time since the socket was last empty for the age of a request. That is an upper bound, and grows without limit at a constant concurrency.
- **Fix:** The reader samples the socket's unread size at most every 10 ms. The oldest sample that includes a message's first byte gives a lower bound of its age.
  A request is refused on arrival only if that is three quarters of its timeout, as in the queue. This also applies to a gateway's shared connection, and to a stream that waits for its outbox.
- **Tests:** `TestMessageAgeIsConstantInSocketThatIsNeverEmpty`. `TestRequestsThatAgeInOneSocketAreRefused` is unchanged.
- **Cost:** One system call per 10 ms for a connection with unread input. Time in the client's send buffer is not counted, so an overload can end in more timeouts.
