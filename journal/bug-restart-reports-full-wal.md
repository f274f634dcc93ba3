# A restarted node reported a full WAL

- **Found by** the tester of full disks. With 3.8 GiB free, a node reported a full WAL for 30 s. A stall of its disk then blocked three leaders.
- **Cause.** The writable space was 0 until the event loop's first measurement, and a tree that opened earlier updated the admission with it.
- **Fix.** `NewManager` measures the space.
- **Test.** `TestNewManagerReportsNoFullLog`. Restarts in the simulation did not produce that order.
- **Cost.** None.
