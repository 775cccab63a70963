package io.lineal.core.file;

import io.lineal.core.type.Field;
import java.util.List;
import java.util.Map;

/**
 * The columns that a scan reads to apply the {@link FileDeletes} of its files.
 *
 * @param hiddenColumns columns with the keys of equality deletes that the scan's schema lacks,
 *     because they were dropped or excluded
 * @param keyPaths for each equality field id, the name of its column and of the struct fields below
 * @param hiddenFieldIds like {@code TableScan.fieldIds}, for {@code hiddenColumns}
 */
public record ScanDeletes(
    Map<Integer, List<String>> keyPaths,
    List<Field> hiddenColumns,
    Map<String, Integer> hiddenFieldIds) {}
