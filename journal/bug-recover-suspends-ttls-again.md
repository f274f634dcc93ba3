# A `recover` within a day of a restore suspended the TTLs of all sessions

- **Found by:** seed 70090 of the simulation, once a `recover` of waiting groups started a new history.
- **Symptom:** sessions that had a commit after the restore outlived their TTL by up to a day.
- **Cause:** the suspension covered the versions up to the manifest's `history_version`, which a recovery raises.
- **Outcome:** a manifest field first kept the restore's version. It was removed before its release, because a recovery [needs that suspension itself](bug-recover-applies-removed-ttl.md).
