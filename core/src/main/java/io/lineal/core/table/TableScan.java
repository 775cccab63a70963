package io.lineal.core.table;

import io.lineal.core.plan.Expression;
import io.lineal.core.type.Field;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A pinned read of some columns of a table.
 *
 * @param snapshotId the Iceberg snapshot, or null for plain files
 * @param schema all columns of the table
 * @param fieldIds Iceberg field ids by dotted column path; empty if columns are matched by name
 * @param columns the indexes in {@code schema} to read
 * @param pruningPredicate over {@code schema}; the scan may skip rows for which it is not true
 */
public record TableScan(
    String tableName,
    String location,
    @Nullable Long snapshotId,
    FileFormat format,
    Map<String, String> options,
    List<Field> schema,
    Map<String, Integer> fieldIds,
    List<InputFile> files,
    List<Integer> columns,
    @Nullable Expression pruningPredicate) {}
