package io.lineal.execution.key;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replaces the strings of one column by dense codes, and back. NULL gets a code too. */
final class StringInterner {
  private static final List<DataType> TYPES = List.of(DataType.BINARY);
  private static final int MAX_DICTIONARY_SIZE = 1024;

  private final KeyTable table = new KeyTable(TYPES);
  private final KeyLookup lookup = new KeyLookup(TYPES);
  private @Nullable FlatColumn dictionary;
  private LongColumn dictionaryCodes = new LongColumn(0, new long[0], null);

  /** Returns whether {@code column} suggests that its source has few distinct strings. */
  static boolean isWorthInterning(Column column) {
    return column instanceof DictionaryColumn encoded
        && encoded.dictionary() instanceof BytesColumn entries
        && entries.rowCount() <= Math.min(MAX_DICTIONARY_SIZE, column.rowCount() / 2);
  }

  /** Returns whether the strings are still as few as the first column suggested. */
  boolean isSmall() {
    return table.getGroupCount() <= 4 * MAX_DICTIONARY_SIZE;
  }

  Column encodeStrings(Column column) {
    if (column instanceof ConstantColumn constant) {
      return new ConstantColumn(column.rowCount(), internRows(constant.value()));
    }
    if (!(column instanceof DictionaryColumn encoded)
        || encoded.dictionary().rowCount() > MAX_DICTIONARY_SIZE) {
      return internRows(column);
    }
    if (!Identity.isSame(encoded.dictionary(), dictionary)) {
      dictionary = encoded.dictionary();
      dictionaryCodes = internRows(encoded.dictionary());
    }
    return new DictionaryColumn(column.rowCount(), encoded.ids(), dictionaryCodes);
  }

  Column decodeStrings(LongColumn codes) {
    int[] ids = new int[codes.rowCount()];
    for (int i = 0; i < ids.length; i++) {
      ids[i] = (int) codes.values()[i];
    }
    return new DictionaryColumn(ids.length, ids, (FlatColumn) table.getKeys().getColumn(0));
  }

  long getRetainedBytes() {
    return table.getRetainedBytes();
  }

  private LongColumn internRows(Column column) {
    int[] ids = new int[column.rowCount()];
    lookup.addGroups(table, new Page(ids.length, new Column[] {column}), ids);
    long[] codes = new long[ids.length];
    for (int i = 0; i < ids.length; i++) {
      codes[i] = ids[i];
    }
    return new LongColumn(codes.length, codes, null);
  }
}
