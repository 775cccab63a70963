# A script read other partitions than it committed

Script: `scripts-7-script-reads-other-partitions-than-it-commits`. Found by a model that tested scripts; the directory case by the
model that fixed it.

**Symptom.** After an overwrite of the partition `-0.0`, later statements missed the rows of `0.0`, which the commit kept. The
partition values `X'61E9'` and `X'61E8'` both became `a` and U+FFFD, and so did the directories `p=a%E9` and `p=a%E8`.

**Cause.** `WriteAnalyzer` found the replaced rows by SQL equality, but Iceberg compares the bits. `PartitionSplitter` and
`TableDefinition.decodePercentEscapes` decoded strings with replacement, and a scan returns the decoded partition value.

**Fix.** The analyzer compares floating-point partition values by their text. Both decoders refuse invalid UTF-8, which an Iceberg
string cannot hold. Merging the zeros instead was rejected: it changes a value, and stored tables have both partitions.
NaN, NULL, empty strings, binary values, decimals and timestamps already agreed. Only identity partitions can be written.

**Cost.** Such a write or directory is refused.

**Tests.** `PartitionValueTest`, `FileTableTest.refusesPartitionValueWhoseEscapesAreNotUtf8`.
