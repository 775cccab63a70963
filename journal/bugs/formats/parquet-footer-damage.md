# A flipped bit in a Parquet footer changed values

Scripts: `leads-2-footer-bit-flip-changes-values`, `files-13-footer-bit-flip-nulls-column`.
Found by models that tested the file readers and followed up design leads.

**Symptom.** One flipped bit in the footer of a result or table file turned 23.75 into 2375.0, or a column into NULLs.

**Cause.** Parquet has CRCs for pages only. The whole file's CRC32C is recorded, but a scan reads parts of a file. Offset indexes
had the same gap: a wrong first row shifts one column against the others.

**Fix.** The writer puts 16 bytes before the footer and before each offset index: a marker, the length and the CRC32C
(`MetadataChecksums`). No offset refers to them, so other engines ignore them. The reader verifies them before it parses.

**Rejected.** A footer property: pyarrow copies properties to derived files, which would then be refused. A checksum in the
manifest or plan: it would not cover a file that is read by its path, and needs new versions of both formats.

**Cost.** 16 bytes per file and per column chunk. Files of 0.2.0 and ac5a70b3 open unchanged and have no such checksum; only
`verify` detects damage to their footers. Damage to both the marker and the footer is not detected by the checksum.
Page headers still have no checksum; none of 7,744 flipped bits in them gave wrong rows in a complete scan.

**Tests.** `ParquetMetadataTest` flips every bit of a table file and a result file, and shifts an offset index.
