# The checksums that Spark writes beside local files were ignored

Found by an audit for row R23, which a model tester listed. A flipped bit or a truncation in a CSV file from Spark gave wrong rows, although `.NAME.crc` beside it shows the damage, and Spark fails on it.

Cause: the listing skips hidden names, and no reader looked for that one.

Fix: `HadoopChecksums` verifies what text and Avro readers read, and Parquet footers. Parquet pages are left to their own CRCs, which Spark writes. As in Spark, a file that was edited beside its old checksums now fails; the error says to delete them.

The other checksums were already checked: Parquet pages, gzip, zstd and bzip2 streams, Avro's Snappy blocks, and deletion vectors. Not built: the sidecars of Iceberg metadata, and reading a compressed text file to its trailer after `LIMIT`, which would make `show` read whole files.

Cost: one `stat` for each local file, and a CRC-32 of the bytes read if it has checksums.

Test: `HadoopChecksumTest`.
