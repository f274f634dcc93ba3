# A server-sent event had half of a commit, and Python's clients garbled its text

- **Found by** a tester of the documented caveats, and by a reader of other projects' failure reports.
- **Cause:** pages were divided at 62 KiB without regard to commits. The response had no charset, and its JSON could have U+0085, U+2028 and U+2029, at which `str.splitlines` ends a line.
- **Fix:** the stream reads the commit times, and divides a page only where they change. It names UTF-8, and escapes those three characters.
- **First version:** the size of an event omitted the escapes, so a tester got lines above 64 KiB (`TestEscapesCountTowardTheLineLimit`).
- **Cost:** a commit above 62 KiB is one long line, as a single message of that size already was.
- **Rejected:** several `data` lines in one event, because a parser that decodes each line by itself would fail on every long history.
- **Tests:** `TestLongHistoryIsSentInShortLines`, `TestEventHasCharsetAndNoUnicodeLineBreak`.
