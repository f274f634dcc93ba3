# A throttled buffer refused the small commits of other tenants

With a store of 20 MB/s, one tenant replaced histories of 4 MiB within its `max_bytes`. Another tenant's HTTP commits of one byte got `buffer_full` in 43 and 69 of 75 cases.

- **One large commit used up the allowance of light clients,** which is 0.2 s of the drain rate. For their small commits, it now starts at the deficit that the last large commit
  has left. Covering only the commit that emptied the bucket was not enough, because a new flood is light at first (23 of 75 refused).
- **All HTTP and unary calls that a node executed itself were one client,** so a flood made every token heavy (9 of 75 refused). The key now includes the token.

In twelve runs of 15 s with a buffer of 1,500 MiB, 6 of 900 HTTP commits are still refused, and no small commit of an SDK fails.

A client is light below half of the mean, which idle clients lower. A tenant with 7% of the bytes can therefore still compete with the flood, and 2 of its 900 commits of 300 KiB
failed after 5 s. A mean that is weighted by bytes makes more floods light, and refused 142 instead of 25 of 450 HTTP commits, so it was not kept.

Tests: `TestLightClientIsServedAfterLargeCommitOfHeavyClient`, `TestLargeCommitOfNewClientExcludesOnlyLargeCommits` and `TestCallsOfEachTokenHaveOneClientKey`.
