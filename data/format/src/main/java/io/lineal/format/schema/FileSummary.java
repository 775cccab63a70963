package io.lineal.format.schema;

import io.lineal.core.table.Catalog;
import io.lineal.core.type.Field;
import java.util.List;

/**
 * What a sample shows of one file.
 *
 * @param byteCount the number of the file's bytes that the counts cover
 * @param statistics one entry per field
 */
public record FileSummary(
    String uri,
    List<Field> fields,
    long byteCount,
    long rowCount,
    List<Catalog.ColumnStatistics> statistics) {}
