package io.lineal.format.scan;

import io.lineal.core.table.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.storage.Store;
import java.util.List;

/**
 * What one batch reads from one file.
 *
 * @param columns the indexes in the scan's schema of the columns to read from the file
 * @param endOffset the end of the batch's last range, which limits read-ahead
 * @param taskBytes the size of a task's range, which is the same for all batches of the scan
 */
public record FileRequest(
    Store store,
    TableScan scan,
    InputFile file,
    List<Integer> columns,
    long endOffset,
    long taskBytes) {}
