package io.lineal.core.table;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;

/**
 * The columns by which DELETE, UPDATE and MERGE identify the stored rows of their target. Unlike
 * {@link RowIds}, an address is the same in all scans of one job, however each is pruned or
 * divided.
 */
public final class RowAddresses {
  /** A number for the row's file. It is one of the file's partition values, so it prunes scans. */
  public static final Field FILE_KEY = new Field("$lineal_file_key", DataType.BIGINT);

  /** The file key, shifted left by {@link #POSITION_BITS}, plus the row's position in the file. */
  public static final Field ADDRESS = new Field("$lineal_row_address", DataType.BIGINT);

  public static final int POSITION_BITS = 40;

  /** An address, shifted right by this, is the index of its word in a bitmap of rows. */
  public static final int WORD_SHIFT = 6;

  public static final int MAX_FILE_COUNT = 1 << (Long.SIZE - 1 - POSITION_BITS);

  private RowAddresses() {}

  /** The rows of two manifest entries with one path would share their addresses. */
  public static LinealException createDuplicateFileException(String tableName, String uri) {
    return new LinealException(
        ErrorCode.TABLE_UNSUPPORTED,
        "Table %1$s lists the data file %2$s more than once, so DELETE, UPDATE and MERGE cannot tell its rows apart; first run INSERT OVERWRITE %1$s SELECT * FROM %1$s"
            .formatted(tableName, uri));
  }
}
