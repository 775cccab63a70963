package io.lineal.execution.streaming;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.FloatNormalizer;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.key.FingerprintHasher;
import io.lineal.execution.key.Hashes;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.PeekingSource;
import io.lineal.execution.runtime.SpillFile;
import io.lineal.execution.sort.ExternalSorter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Appends a hash of each row and of its occurrence index among the task's equal rows. Equal rows
 * are interchangeable, so the output is the same multiset in any arrival order.
 *
 * <p>The rows keep their order, also after a spill, because the input may be sorted.
 */
public final class DrawKeyOperator implements Operator {
  private static final List<DataType> PAIR_TYPES = List.of(DataType.BIGINT, DataType.BIGINT);
  private static final List<SortKey> FIRST_COLUMN = List.of(new SortKey(0, false, true));

  private final BatchResources resources;
  private final Operator input;
  private final PlanNode.DrawKey node;
  private final FloatNormalizer normalizer;
  private final FingerprintHasher hasher;
  private final MemoryReservation reservation;
  private final ExternalSorter hashSorter;
  private final ExternalSorter positionSorter;
  private OccurrenceCounts counts = new OccurrenceCounts();
  private long taskSalt;
  private long nextPosition;

  public DrawKeyOperator(BatchResources resources, Operator input, PlanNode.DrawKey node) {
    this.resources = resources;
    this.input = input;
    this.node = node;
    List<DataType> types = Columns.selectTypes(node.outputTypes(), node.hashedColumns());
    normalizer = FloatNormalizer.createForNans(types);
    hasher = new FingerprintHasher(types);
    reservation = resources.createReservation();
    hashSorter = new ExternalSorter(resources, PAIR_TYPES, FIRST_COLUMN);
    positionSorter = new ExternalSorter(resources, PAIR_TYPES, FIRST_COLUMN);
  }

  @Override
  public PageSource openTask(int taskIndex) {
    clearCounts();
    taskSalt = node.includesTask() ? Hashes.mix(taskIndex + 1) : 0;
    if (node.hashedColumns().isEmpty()) {
      nextPosition = 0;
      return input.openTask(taskIndex).transformPages(this::appendPositionKeys);
    }
    PeekingSource pages = new PeekingSource(input.openTask(taskIndex));
    PageSource untilFull =
        () -> reservation.tryReserveGrowth(counts.getRetainedBytes()) ? pages.nextPage() : null;
    return untilFull
        .transformPages(this::appendKeys)
        .appendSource(() -> pages.hasNextPage() ? spillRemainder(pages) : PageSource.EMPTY)
        .runAtEnd(this::clearCounts);
  }

  private Page appendKeys(Page page) {
    long[] keys = hashRows(page);
    for (int row = 0; row < keys.length; row++) {
      keys[row] = createKey(keys[row], counts.getAndIncrement(keys[row]));
    }
    return page.appendColumns(createColumn(keys));
  }

  /** Without hashed columns all rows are equal, so a row's occurrence index is its position. */
  private Page appendPositionKeys(Page page) {
    long rowHash = hasher.hashRows(new Page(1, new Column[0]))[0];
    long firstPosition = nextPosition;
    long[] keys = Heap.allocateLongs(page.rowCount());
    for (int row = 0; row < keys.length; row++) {
      keys[row] = createKey(rowHash, firstPosition + row);
    }
    nextPosition += keys.length;
    return page.appendColumns(createColumn(keys));
  }

  /** Sorts (hash, position) pairs to count the occurrences, and then the keys by position. */
  private PageSource spillRemainder(PageSource pages) {
    SpillFile rows = resources.createSpillFile();
    PageSource sortedHashes =
        hashSorter.sortPages(
            pages.transformPages(
                page -> {
                  long start = rows.getRowCount();
                  rows.appendPage(page);
                  long[] positions = LongStream.range(start, start + page.rowCount()).toArray();
                  return createPairs(hashRows(page), positions);
                }));
    KeyReader keys = new KeyReader(positionSorter.sortPages(assignKeys(sortedHashes)));
    clearCounts();
    return rows.consumePages()
        .transformPages(page -> page.appendColumns(keys.readKeys(page.rowCount())))
        .runAtEnd(positionSorter::clear);
  }

  /** Maps (hash, position) pairs in hash order to (position, key) pairs. */
  private PageSource assignKeys(PageSource sortedHashes) {
    return new PageSource() {
      private long previousHash;
      private long occurrence = -1;

      @Override
      public @Nullable Page nextPage() {
        Page page = sortedHashes.nextPage();
        if (page == null) {
          return null;
        }
        long[] keys = copyLongs(page, 0);
        for (int row = 0; row < keys.length; row++) {
          long hash = keys[row];
          occurrence =
              occurrence >= 0 && hash == previousHash ? occurrence + 1 : counts.getCount(hash);
          previousHash = hash;
          keys[row] = createKey(hash, occurrence);
        }
        return createPairs(copyLongs(page, 1), keys);
      }
    };
  }

  private long[] hashRows(Page page) {
    Page hashed = normalizer.normalizePage(page.selectColumns(node.hashedColumns()));
    return Arrays.copyOf(hasher.hashRows(hashed), page.rowCount());
  }

  private long createKey(long rowHash, long occurrence) {
    return Hashes.combine(Hashes.mix(rowHash + taskSalt), occurrence);
  }

  private void clearCounts() {
    if (reservation.tryRetain(counts.getRetainedBytes())) {
      counts.clear();
    } else {
      counts = new OccurrenceCounts();
    }
  }

  private static Column createColumn(long[] values) {
    return new LongColumn(values.length, values, null);
  }

  private static Page createPairs(long[] first, long[] second) {
    return new Page(first.length, new Column[] {createColumn(first), createColumn(second)});
  }

  private static long[] copyLongs(Page page, int column) {
    return Arrays.copyOf(((LongColumn) page.getColumn(column)).values(), page.rowCount());
  }

  /** Reads the keys of (position, key) pages in runs of any length. */
  private static final class KeyReader {
    private final PageSource pages;
    private long[] pageKeys = new long[0];
    private int nextIndex;

    KeyReader(PageSource pages) {
      this.pages = pages;
    }

    Column readKeys(int count) {
      long[] keys = new long[count];
      for (int i = 0; i < count; i++) {
        if (nextIndex == pageKeys.length) {
          pageKeys = copyLongs(Objects.requireNonNull(pages.nextPage()), 1);
          nextIndex = 0;
        }
        keys[i] = pageKeys[nextIndex++];
      }
      return createColumn(keys);
    }
  }
}
