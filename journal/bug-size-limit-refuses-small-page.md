# After a flush, `size_limit` refused a small page

- **Found by:** the tester of resource bounds.
- **Symptom:** a page of 10 KB was refused as 3 MB.
- **Cause:** the estimate before loading counted the unrequested commits of highly compressed extents.
- **Fix:** only extents within the requested range count. The others are compared once their commits are selected.
- **Cost:** some pages are loaded before they are refused.
- **Test:** `TestSizeLimitIgnoresUnrequestedCommitsOfAnExtent`.
