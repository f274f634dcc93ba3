# Input after a unary request was outside every budget

- **Found by:** the tester who followed up earlier leads.
- **Symptom:** 1,500 long polls with 1 MB after each request held 1.4 GiB.
- **Cause:** gRPC buffers a window of input per stream, and the handler never read beyond the request.
- **Fix:** A unary call runs only after the end of its input. A call that waits before that counts as a whole window, and so does
  a `Sessions.Stream` that the node does not read. The number of calls has a bound of the node.
- **Cost:** A client must close its side after a unary request, as the gRPC protocol requires. Beyond 512 blocked gRPC streams of
  a token, further ones end with `unavailable`.
- **Test:** `TestInputAfterUnaryRequestIsRefused`, `TestBlockedStreamsReserveTheirWindows`, `TestCallsWithoutARequestAreBounded`
