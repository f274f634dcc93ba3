# Frequent elections delay the erasure of a damaged object (open)

- **Found by:** the developer of the erasure fixes, as the remainder of [an earlier bug](bug-restarts-postpone-erasure.md).
- **Symptom:** in virtual time, with 30 new leaders per erase deadline, a corrupt object holds a removed message after the deadline. Not reproduced with real processes.
- **Cause:** a corrupt object may be deleted only after it has been corrupt for a sixteenth of the deadline. The start of that interval (`Findings.corruptSince`)
  is in the leader's memory, so each election resets it.
- **Failed attempt:** an earlier search for shared damage did not help, and was reverted.
- **Not tried, for lack of time:** storing the start in the manifest. The interval prevents the deletion of an intact last copy during a transient store fault,
  so that fix must be safe with wrong clocks and with nodes of 0.3.0.
- **Test:** `TestDamagedObjectIsErasedDespiteRestarts` fails with `-known-bugs`.
