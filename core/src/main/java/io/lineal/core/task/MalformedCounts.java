package io.lineal.core.task;

import java.util.Map;

/**
 * The malformed rows that one batch of one scan has dropped, or read with NULLs.
 *
 * @param scanIndex distinguishes the scans of a stage, which may read the same rows
 * @param maxRowCount the table's option {@code max_malformed_rows}
 * @param rowCountsByFile by the hash of the file's URI; it omits files without such a row
 */
public record MalformedCounts(
    String tableName, int scanIndex, long maxRowCount, Map<Long, Long> rowCountsByFile) {}
