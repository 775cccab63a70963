package io.lineal.execution.key;

import io.lineal.core.column.Page;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the group of each key whose columns have small domains, in an array indexed by the
 * key's code. Only the first row with each code is hashed and compared.
 */
final class KeyCodeCache {
  private static final int UNRESOLVED = -2;
  private static final int RESOLVING = -3;

  /** Resetting an entry costs about this fraction of what the cache saves on a row. */
  private static final int CODES_PER_ROW = 2;

  private final KeyDomain[] domains;
  private final Resolver resolver;
  private int[] groupsByCode = new int[0];
  private int[] codes = new int[0];
  private int[] rows = new int[0];
  private @Nullable Object tableVersion;
  private boolean isInitialized;
  private long uncachedRowCount;

  /** The lookup whose results are cached. */
  interface Resolver {
    void resolveGroups(KeyTable table, Page keys, int[] groupIds);
  }

  KeyCodeCache(int keyCount, Resolver resolver) {
    this.resolver = resolver;
    domains = new KeyDomain[keyCount];
    Arrays.setAll(domains, _ -> new KeyDomain());
  }

  void resolveGroups(KeyTable table, Page keys, int[] groupIds) {
    if (!prepareCache(table, keys)) {
      resolver.resolveGroups(table, keys, groupIds);
      return;
    }
    int rowCount = keys.rowCount();
    if (codes.length < rowCount) {
      codes = new int[rowCount];
      rows = new int[rowCount];
    }
    Arrays.fill(codes, 0, rowCount, 0);
    for (int i = 0; i < domains.length; i++) {
      domains[i].appendCodes(keys.getColumn(i), codes);
    }
    if (readCache(groupsByCode, codes, groupIds, rowCount) == UNRESOLVED) {
      fillCache(table, keys, groupIds);
      readCache(groupsByCode, codes, groupIds, rowCount);
    }
  }

  /** Returns whether the keys have codes, and enough rows have had them to pay for a reset. */
  private boolean prepareCache(KeyTable table, Page keys) {
    if (!table.getVersion().equals(tableVersion)) {
      tableVersion = table.getVersion();
      invalidateCodes();
    }
    long codeCount = 1;
    for (int i = 0; i < domains.length; i++) {
      KeyDomain.Fit fit = domains[i].fitColumn(keys.getColumn(i));
      if (fit == KeyDomain.Fit.NEW_CODES) {
        invalidateCodes();
      }
      codeCount *= domains[i].getCodeCount();
      if (fit == KeyDomain.Fit.NO_CODES || codeCount > KeyDomain.MAX_CODE_COUNT) {
        return false;
      }
    }
    // The current page counts only in part: a view has new codes on each page, and never repays.
    if (!isInitialized && codeCount <= CODES_PER_ROW * uncachedRowCount + keys.rowCount() / 4) {
      if (groupsByCode.length < codeCount) {
        groupsByCode = new int[(int) codeCount];
      }
      Arrays.fill(groupsByCode, 0, (int) codeCount, UNRESOLVED);
      isInitialized = true;
    }
    uncachedRowCount += keys.rowCount();
    return isInitialized;
  }

  private void invalidateCodes() {
    isInitialized = false;
    uncachedRowCount = 0;
  }

  /** Returns the smallest value that it read. */
  private static int readCache(int[] cache, int[] codes, int[] groupIds, int rowCount) {
    int min = 0;
    for (int i = 0; i < rowCount; i++) {
      int groupId = cache[codes[i]];
      groupIds[i] = groupId;
      min = Math.min(min, groupId);
    }
    return min;
  }

  private void fillCache(KeyTable table, Page keys, int[] groupIds) {
    int unresolvedCount =
        RowSelections.selectBelow(groupIds, UNRESOLVED + 1, keys.rowCount(), rows);
    int count = 0;
    for (int i = 0; i < unresolvedCount; i++) {
      int row = rows[i];
      if (groupsByCode[codes[row]] == UNRESOLVED) {
        groupsByCode[codes[row]] = RESOLVING;
        rows[count++] = row;
      }
    }
    resolver.resolveGroups(table, keys.gatherRows(rows, 0, count), groupIds);
    for (int i = 0; i < count; i++) {
      groupsByCode[codes[rows[i]]] = groupIds[i];
    }
  }
}
