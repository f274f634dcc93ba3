# In a Cloudflare Worker, a request that ended during an append broke that session's later calls

- **Found by:** the tester of the framework adapters.
- **Symptom:** Each later call failed with "This promise was created by a request that has since ended".
- **Cause:** The adapters' queue chained each operation to the previous one's promise, which workerd rejects once its request has
  ended. That rejection was passed on forever.
- **Fix:** After such a rejection, an operation waits for the one before the abandoned one. A cached session that was abandoned
  during an operation reads again, because it may be half updated. A call that has joined an abandoned batch or read starts its
  own.
- **Rejected:** A deadline for each operation has no safe value, because one can make any number of requests.
- **Cost:** It relies on that rejection, which we saw in workerd 1.20270101. The client still holds the next write until the
  abandoned one's timeout, and that one may take effect later.
- **Test:** `sdk/typescript/test/web-runtimes.test.ts`: adapters share a client, also after a request has ended.
