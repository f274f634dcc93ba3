# Health watches without a token exhausted memory

- **Found by:** the tester of access control and resource bounds.
- **Symptom:** Calls of `Health/Watch` with 1 MB each took a node above 4 GiB.
- **Cause:** Only the service `Sessions` used the limiters.
- **Fix:** All other services share one handler (`grpc_control.go`) with a size limit, a receive timeout and a memory bound of the
  node. One health call per connection is always admitted, so that a flood cannot fail a probe.
- **Cost:** Health, reflection and status requests are limited to 4 KiB.
- **Test:** `TestHealthCallsAreBounded`
