package io.lineal.core.file;

import org.jspecify.annotations.Nullable;

/**
 * An immutable Iceberg delete file in Parquet, or a deletion vector.
 *
 * @param size the bytes of the Parquet file or of the vector
 * @param vectorOffset the offset of a deletion vector in its Puffin file; null for a Parquet file
 */
public record DeleteFile(
    String uri, long size, long rowCount, long sequenceNumber, @Nullable Long vectorOffset) {}
