# A stored unary commit was answered with `unavailable`

- **Found by:** the tester of the fixes for disks and resource bounds.
- **Symptom:** With gRPC deadlines of 1 to 4 ms, 43 of 23,936 commits were stored although their error meant "no effect". No release had this.
- **Cause:** Since [small responses keep their reservation](bug-grpc-unread-small-responses.md), every handler waits for gRPC's writer. It returned the
  error of a context that ended meanwhile.
- **Fix:** A send succeeds once its message is queued, in every gRPC method. The client gets the response or gRPC's own status.
- **Cost:** None.
- **Test:** `TestExpiryOfAQueuedResponseIsNoRefusal`.
