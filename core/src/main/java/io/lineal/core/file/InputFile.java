package io.lineal.core.file;

import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A file pinned at submit.
 *
 * @param version the store's version of the object, or null for an immutable Iceberg data file
 * @param partitionValues values of columns that the file does not store, by column name
 * @param deletes null if no delete file applies
 */
public record InputFile(
    String uri,
    long size,
    @Nullable String version,
    Map<String, Expression.Literal> partitionValues,
    @Nullable FileDeletes deletes) {
  /** The column that the planner adds to a scan for {@code input_file_name()}. */
  public static final Field NAME_COLUMN = new Field("<file name>", DataType.STRING);

  /**
   * The column that the planner adds to a scan for seeded draws. It is the file's partition value
   * for it, plus the row's position in the file times the file's stride.
   */
  public static final Field ROW_KEY_COLUMN = new Field("<row key>", DataType.BIGINT);

  /** The file's partition value for it, plus the row's position: it rises in the scan's order. */
  public static final Field POSITION_COLUMN = new Field("<position>", DataType.BIGINT);

  /** The key in {@code partitionValues} of the stride of a file's row keys. The default is 1. */
  public static final String ROW_KEY_STRIDE = "<row key stride>";

  /** Precedes the dotted path of a nested field in a key of {@code partitionValues}. */
  public static final String NESTED_PARTITION_PREFIX = "<nested>";

  /** Creates a file without deletes. */
  public InputFile(
      String uri,
      long size,
      @Nullable String version,
      Map<String, Expression.Literal> partitionValues) {
    this(uri, size, version, partitionValues, null);
  }

  public InputFile addPartitionValue(String column, Expression.Literal value) {
    Map<String, Expression.Literal> values = new HashMap<>(partitionValues);
    values.put(column, value);
    return new InputFile(uri, size, version, Map.copyOf(values), deletes);
  }
}
