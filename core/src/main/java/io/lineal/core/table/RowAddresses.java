package io.lineal.core.table;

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
  public static final int MAX_FILE_COUNT = 1 << (Long.SIZE - 1 - POSITION_BITS);

  private RowAddresses() {}
}
