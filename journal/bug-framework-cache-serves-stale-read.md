# A framework's cache answered reads and `deletePrefix`

- **Found by:** the tester who followed reports about similar SDKs.
- **Symptom:** in Next.js with `fetchCache = "default-cache"`, a read omitted an acknowledged commit.
- **Cause:** the requests did not opt out of caching, and equal ones have equal bodies.
- **Fix:** every request has `cache: "no-store"`, unless the runtime's `Request` refuses that option, as workerd does with an old
  compatibility date.
- **Cost:** none.
- **Rejected:** a random parameter in the URL, which would fill the cache instead.
- **Tests:** "opts out of the cache of a framework", "the client works where fetch refuses the option cache".
