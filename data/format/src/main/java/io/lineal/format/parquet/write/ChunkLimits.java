package io.lineal.format.parquet.write;

import io.lineal.core.file.FileOptions;
import io.lineal.core.task.MemoryBudget;

/**
 * Bounds the encoders of one row group, so that a wide table gets small pages and dictionaries
 * instead of small files.
 *
 * @param pageBytes the size of a page's values before encoding
 * @param dictionaryBudget shared by all chunks; a chunk that is refused abandons its dictionary
 */
record ChunkLimits(
    int pageEntryCount, int pageBytes, int dictionaryBytes, MemoryBudget dictionaryBudget) {
  private static final int MIN_PAGE_BYTES = 4 << 10;

  /** Gives up to a quarter of {@code memoryBytes} each to open pages and to dictionaries. */
  static ChunkLimits createForMemory(long memoryBytes, int leafCount, FileOptions options) {
    // A buffer that grows can have twice the size of its content.
    long openBytes = memoryBytes / 8;
    // A file's size counts only its finished pages, so the open ones must be a small part of it.
    long unfinishedBytes = Math.min(options.rowGroupBytes(), options.targetFileBytes()) / 4;
    int pageBytes =
        (int)
            Math.min(
                Math.max(
                    Math.min(openBytes, unfinishedBytes) / Math.max(leafCount, 1), MIN_PAGE_BYTES),
                options.pageBytes());
    return new ChunkLimits(
        Math.clamp(pageBytes / (Long.BYTES + Integer.BYTES), 1, options.pageRowCount()),
        pageBytes,
        options.dictionaryBytes(),
        new MemoryBudget(memoryBytes / 4));
  }
}
