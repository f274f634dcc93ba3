# Expired gRPC reads leaked their responses

- **Found by:** the tester of access control and resource bounds.
- **Symptom:** On a connection that was not read, each expired read of 15 MiB added 16 MiB to the heap.
- **Cause:** A canceled call released its reservation and its stall timer, while the blocked writer of gRPC kept the response.
- **Fix:** The call keeps its reservation until gRPC frees the buffer or its writer runs again. Waiting only for the buffer would
  not do, because gRPC drops one without notice if the cancellation is queued first. A blocked write also stops the input, and
  closes the connection after the stall timeout.
- **Cost:** One timer per write of a gRPC connection.
- **Test:** `TestCanceledReadKeepsItsReservationWhileTheWriterIsBlocked`, `TestBlockedWriteStopsInputAndThenClosesTheConnection`
