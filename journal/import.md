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

## The resulting rules

| `--format` | Each record is | Session ID |
| --- | --- | --- |
| `messages` | One message, or with `--messages-field` that field's value | `--session`, or else the file's *name*: its file name, or its path within the given directory, without the extension |
| `conversations` | An array of messages, or an object that has one in `--messages-field` (default `messages`, `conversations`, `conversation` or `chat_messages`) | `--session-field`; by default a field such as `session_id`, `conversationId`, `id` or `uuid`. Without one, or with `--session`: the name and the record's number, as in `train/1`. A `*.json` file that is one object, or a single record with `--session`, gets no number. |
| `rows` | One message, or with `--messages-field` that field's value or elements | `--session-field` |
| `export` | One commit from `export` | Preserved, as are message indexes, also for trimmed sessions (first index up to 100,000,000). Commit times are kept, and versions are new. Metadata, `closed` and `ttl_ms` are imported too, but a session that has another value, or already had all the messages, keeps its own, with a warning. A session that the import continues gets the longer of the two TTLs, or none if the input has none. The change feed is refused. |

The default, `auto`, decides by each file's first record, and refuses the files below. The error names the flags for each reading,
and an explicit `--format` skips these checks. Two conversations with one ID are always an error.

| Refused by `auto` | Flag that reads it |
| --- | --- |
| A field such as `session_id` or `thread.id` changes between messages, also a nested one; or another ID field is neither constant nor unique | `--session-field` |
| Any other string or number is neither constant nor unique, unless it describes a message (such as its speaker, time, model or tokens) or belongs to a transcript's event with a `type` | `--session-field`; for one session, `--session` or `--format messages` |
| A record holds a nested list of messages, or a message as JSON text | `--messages-field` |
| A record is neither a message (a role or speaker with content, also within a field such as `message` or `payload`) nor an event with a `type`; or no record is a message | `--session-field`; for one session, `--session` or `--format messages` |
