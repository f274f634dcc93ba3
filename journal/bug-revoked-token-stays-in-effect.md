# A revoked token stayed in effect

- **Found by** the testers of the request pipeline and of the core.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A slow event stream delivered a page of 4 MiB for 68 s after the revocation | One check preceded the whole page | A check precedes each 64 KiB. Inside a larger event the connection is closed. |
| After one failed open of `tokens.json`, or with a certificate that was valid 3 s later, the node kept its old credentials for good | The files' version was recorded also for a failed reload | A failed reload is repeated each second |
| A node that resumed from a pause pushed later commits to a token that was revoked meanwhile | The pushes raced with the reload | Authentication waits for a check of the files that is more than 250 ms late |

- **Cost:** one reading of the clock per authentication. If the check after a pause takes over 250 ms, the previous tokens stay in effect until it ends.
- **What remains:** what the socket buffers hold is still delivered. A suspension that stops the monotonic clock is not detected, so the usual second applies after it.
- **Rejected:** reloading on the request's goroutine, which a hanging file system would stop for good.
- **Tests:** `TestRevocationEndsEventStreamInsideItsPage`, `TestFailedReloadOfUnchangedFilesIsRepeated`, `TestAuthenticationWaitsForAnOverdueCheck`.
