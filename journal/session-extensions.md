# One extensible field for a session

## Problem

Writer epochs and sequences, closing, a TTL, the size and original commit times all need state in a session's head and record. Metadata, the last such addition,
took an entry version, an index version, a flag in runs and its own negotiation. A record's flag byte is now full. Five repetitions would be five formats.

## Options

| Option | Result |
| --- | --- |
| Fixed fields for the five features | Rejected. Their designs are open, and each session would pay for all. |
| A protobuf message | Rejected. Its encoding is not canonical, so heads could not be compared with `==`, and unknown fields need a pointer in each head. |
| Reserved keys in the metadata | Rejected. Metadata is user content, so each change starts an erasure. |
| A string of tag, length and value, in the order of the tags | Chosen. Every layer copies it without decoding it. |

A session without extensions has the same stored bytes as before. Otherwise they cost one length byte, and two bytes per value. A record in a memtable grows by 8 bytes.

Metadata is stored only in the records that change it or are first in a memtable. Extensions are in every record instead, because a size and a sequence change with
each commit. A flush can thereby also see a value per commit, such as an original time.

The record's flag is the bit that marked client IDs until release 0.3.0. The entry's version 6 selects its meaning, so the records before it in the same entry need no
new encoding. A second flag byte would have needed that.

## Unknown tags

The choices were to refuse, drop or keep them, or to mark each tag as ignorable or not. A node keeps and ignores them. Refusing is already the job of the
cluster's format version, which excludes a binary before it reads anything. A bit per tag would repeat that, and fail in the middle of a read. Dropping would lose
state in a rollback. So a tag that restricts writes, or that each write must update, needs a new format version once version 5 has been released.

## Uses

[writers.md](writers.md), [ttl.md](ttl.md) and [session-size.md](session-size.md) describe the five tags that followed.
