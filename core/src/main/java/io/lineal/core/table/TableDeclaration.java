package io.lineal.core.table;

import io.lineal.core.type.Field;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a write statement says about its table.
 *
 * @param schema the columns of the query or of CREATE TABLE
 * @param columns by name; a column without an entry has no declaration
 * @param partitionFields null keeps the partitioning of an existing table
 * @param properties those of TBLPROPERTIES, and {@code comment}
 */
public record TableDeclaration(
    List<Field> schema,
    Map<String, ColumnDeclaration> columns,
    @Nullable List<PartitionField> partitionFields,
    Map<String, String> properties) {}
