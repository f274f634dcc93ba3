# A large replaceItems hides concurrent items without erasing them

- **Found by:** the tester of the frameworks.
- **Symptom:** Items that another worker appended during a replacement above 16 MiB are missing from `getItems`, as they should
  be, but a read of the session returns them.
- **Cause:** They lie between the replacement's parts, and a commit can only remove a prefix or a suffix.
- **Failed attempt:** A conditional rewrite after the replacement removes them only if no append interrupts it. With 20 MiB and
  an append every 200 ms, all 30 attempts failed in 8 s, and their parts grew the session from 26 to 38 MiB. Requiring
  contiguous parts would make the replacement itself fail in the same way.
- **Why the SDK cannot fix it:** The replacement takes at least two commits, and an unconditional append can land between any two. It must stay readable until
  the last commit, because the replacement may never complete. That commit can remove it only with all parts on one side of it, and can store only 16 MiB again.
  A fix needs a node operation that removes an inner range or holds back appends.
- **Open:** The items stay until the next `clearSession`, or the next replacement or compaction.
