# `return()` hung on a waiting TypeScript watch

- **Found by:** the tester who built an application as a user.
- **Symptom:** `pipeline(Readable.from(watch), response)` left a subscription behind for each closed tab.
- **Cause:** an async generator queues `return` and `throw` behind a pending `next`.
- **Fix:** both first abort a signal of the watch's own, which ends the pending `next` with `done`.
- **Cost:** an `AbortController` for each watch.
- **Tests:** "ends by return and throw while a page is awaited", for both watches and both transports.
