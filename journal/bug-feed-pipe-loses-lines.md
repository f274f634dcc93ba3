# A reader of the feed's pipe lost the rest of a batch

- **Found by:** the tester of the documented caveats.
- **Symptom:** the consumer crashed after 1 of 20 records, and its true `--last-batch` was accepted. It kept 9 deleted sessions.
- **Cause:** the cursor advanced once the pipe had taken the bytes.
- **Fix:** the feed refuses a pipe or a socket as its output. A file, a terminal and `--output-dir` remain.
- **Rejected:** repeating the batch that `--last-batch` names at each start. The repetition becomes the last batch, so every periodic run would repeat all earlier ones. A pipe can also hold several batches, and an acknowledgment would need a second channel.
- **Cost:** `qcommit export --cursor-file F | consumer` must be changed to `--output-dir`.
- **Test:** `TestFeedRefusesAPipeAndAcceptsAFile`.
