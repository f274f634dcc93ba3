# A slow disk or short leaderships miss the erase deadline (open)

- **Found by:** the reviewers of the journal and of the history. Both were documented limits, and now have scripts in the simulation, with a deadline of 20 s.
- **`slow-disk-misses-erase-deadline`:** with 1 s per sync, a follower's WAL keeps a deleted session ID. With 200 ms, three seeds pass. A replica must store the
  new index files before it drops its log. Throttling for it was rejected without a trial: one slow disk must not slow a quorum.
- **`short-leaderships-miss-erase-deadline`:** with a leader isolated every 0.8 s, an object keeps a removed message. A merge that resumes under another leader needs
  objects that survive the fence, on which the deletion of orphans relies. It was not attempted.

## elections-delay-erasure-of-damaged-object

A test of the compaction in virtual time showed that 30 restarts per deadline keep a removed message in a damaged object. Starting the search for shared damage
earlier after a restart did not help, and was reverted. By the code, each leader also confirms the damage anew for a sixteenth of the deadline. Shortening that could
discard live messages after a transient fault of the store. A fix must store the confirmation's progress in the manifest.
