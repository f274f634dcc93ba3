# Import of several conversations per file

**Problem.** `import` stored every line of a fine-tuning file, or of a table dump, in one session and exited with 0.

## Deciding what a file is

| Option | Result |
| --- | --- |
| Split by any session field automatically | Rejected. Agent transcripts repeat one `sessionId` on each line and are already imported under their file names. Deciding by the number of distinct values would name a shard with one session differently from the others. |
| Scan each file first | Rejected: it doubles the parsing, and is impossible for a pipe. |
| Decide by the first record, and check every later one | Chosen. A contradiction stops the file and names both flags. Only the first session's leading 512 KiB chunks can be stored by then, and the error says so. |

The check uses the pass that already validated each line. Conversations without an ID are numbered by record, including
damaged ones, so neither blank lines nor a repair change an ID. Rows are grouped in a 64 MiB buffer, because one commit
per interleaved row would also need one `stat` per row. Their files are read in sequence, since a session can span files.

## Evidence instead of the absence of a contradiction

The check above was a wrong guess: it stored everything as one session unless a top-level field contradicted that. Nested messages,
nested IDs and JSON text passed it with exit status 0.

| Question | Option | Result |
| --- | --- | --- |
| Is the file one session? | Every record must be a message | Refuses agent transcripts, which have tool calls and summaries |
| | **Messages and typed events only, at least one message, and no contradiction at any depth** | Model-written samples with `sid` and with MongoDB's `$oid` still passed. Now an ID that is neither constant nor unique is a contradiction. A grouping field whose name does not end in `id` or `key` passes. |
| Is a string JSON text? | Decode each string that parses | Changes a user's text that happens to be JSON |
| | **The file's first string decides** | A mixed column is an error |
| Exit status of `--skip-damaged` | 0 if only whole conversations are skipped | A wrongly detected format makes messages look like damaged conversations |
| | **Always 1** | The same as `export` |
| Does the input continue the session? | Adjacent indexes | Joined a trimmed session to a later one with the same ID |
| | **One equal message, or a version that this import wrote** | `extract` has no overlap, and needs a flag |

## Measurements

These precede the search of nested fields.

Seconds, three alternating runs. The client, three nodes and an in-memory store shared 4 cores of a machine with a load
average of 44, so only large differences count. Messages have about 490 bytes.

| Input | First release | This version | Peak memory |
| --- | --- | --- | --: |
| 20 messages | 0.030, 0.034, 0.028 | 0.028, 0.035, 0.026 | 31 MB |
| One session, 97 MB | 1.59, 1.23, 1.39 | 1.54, 1.18, 1.11 | 170 MB |
| 5,000 files, 24 MB | 0.64, 0.27, 0.29 | 0.45, 0.32, 0.31 | 167 MB |
| 20,000 conversations, 98 MB | wrong result | 2.16, 0.59, 0.58 | 196 MB |
| The same with gzip | refused | 1.40, 1.13, 1.46 | 121 MB |
| The same as one array | refused | 1.61, 0.86, 1.34 | 312 MB |
| 200,000 interleaved rows, 101 MB | wrong result | 2.31, 1.77, 2.08 | 268 MB |

**Mistakes.** gzip first took 5.6 to 7.2 s: the decompressor adopted the 16-byte buffer that had peeked at the signature.
An ID column that pandas writes as `7.0` first gave another session than `7`.
