package io.lineal.format.deletes;

import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.DeleteFile;
import io.lineal.core.file.DeleteGroup;
import io.lineal.core.file.FileDeletes;
import io.lineal.core.file.InputFile;
import io.lineal.core.file.ScanDeletes;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.TaskInput;
import io.lineal.core.type.Field;
import io.lineal.format.scan.ScanInput;
import io.lineal.format.splits.SplitCursor;
import io.lineal.storage.RangeReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Removes the deleted rows from a scan. The scan below it also reads the keys of equality deletes,
 * and numbers all stored rows, so a row's id does not depend on the deletes.
 */
public final class DeleteFilter implements TaskInput {
  private record DeletedKeys(EqualityKey key, Map<Object, Long> sequenceNumbers) {}

  private final SplitCursor splits;
  private final ScanDeletes deletes;
  private final TableScan keyedScan;
  private final List<Integer> outputColumns;
  private final DeleteLoader loader;
  private final ScanInput input;

  // These describe the file of the last page.
  private @Nullable InputFile file;
  private long sequenceNumber;
  private RoaringBitmap positions = new RoaringBitmap();
  private final List<DeletedKeys> deletedKeys = new ArrayList<>();

  private int[] rows = new int[0];

  public DeleteFilter(
      RangeReader store,
      TableScan scan,
      SplitCursor splits,
      Function<TableScan, ScanInput> scanFactory) {
    this.splits = splits;
    deletes = Objects.requireNonNull(scan.deletes());
    List<Field> schema =
        Stream.concat(scan.schema().stream(), deletes.hiddenColumns().stream()).toList();
    List<Integer> columns = new ArrayList<>(scan.columns());
    deletes.keyPaths().values().stream()
        .map(path -> EqualityKey.findField(schema, path.getFirst()))
        .filter(column -> !scan.columns().contains(column))
        .distinct()
        .forEach(columns::add);
    keyedScan = scan.exposeHiddenColumns(columns);
    outputColumns =
        IntStream.concat(
                IntStream.range(0, scan.columns().size()),
                scan.hasRowIds() ? IntStream.of(columns.size()) : IntStream.empty())
            .boxed()
            .toList();
    loader = new DeleteLoader(store, keyedScan);
    input = scanFactory.apply(keyedScan);
  }

  @Override
  public @Nullable Page readPage(int taskIndex) {
    for (Page page = input.readPage(taskIndex); page != null; page = input.readPage(taskIndex)) {
      loadDeletes(input.getOpenFile());
      int rowCount = selectByPosition(input.getNextPosition() - page.rowCount(), page.rowCount());
      for (DeletedKeys keys : deletedKeys) {
        rowCount = selectByKey(keys, page, rowCount);
      }
      if (rowCount > 0) {
        Page output = page.selectColumns(outputColumns);
        return rowCount == page.rowCount()
            ? output
            : ColumnViews.selectRows(output, rows, rowCount);
      }
    }
    return null;
  }

  private void loadDeletes(InputFile openFile) {
    if (openFile.equals(file)) {
      return;
    }
    file = null;
    deletedKeys.clear();
    FileDeletes own =
        Objects.requireNonNullElse(
            openFile.deletes(), new FileDeletes(null, 0, List.of(), List.of()));
    sequenceNumber = own.sequenceNumber();
    List<DeleteFile> positionFiles = new ArrayList<>(own.positionFiles());
    for (int groupId : own.groupIds()) {
      DeleteGroup group = splits.getDeleteGroup(groupId);
      List<List<String>> paths =
          group.equalityIds().stream()
              .map(id -> Objects.requireNonNull(deletes.keyPaths().get(id)))
              .toList();
      if (paths.isEmpty()) {
        group.files().stream()
            .filter(deleteFile -> group.appliesTo(deleteFile, sequenceNumber))
            .forEach(positionFiles::add);
      } else {
        deletedKeys.add(
            new DeletedKeys(
                new EqualityKey(keyedScan.schema(), keyedScan.columns(), paths),
                loader.loadKeys(group, paths)));
      }
    }
    positions =
        loader.loadPositions(
            positionFiles, Objects.requireNonNullElse(own.location(), openFile.uri()));
    file = openFile;
  }

  /** Fills {@code rows} with the rows of a page whose positions remain, and returns their count. */
  private int selectByPosition(long firstPosition, int pageRowCount) {
    if (rows.length < pageRowCount) {
      rows = new int[pageRowCount];
    }
    PeekableIntIterator deleted = positions.getIntIterator();
    // The comparison is unsigned, and no position has the highest bit.
    deleted.advanceIfNeeded((int) Math.min(firstPosition, 1L << 31));
    int count = 0;
    for (int row = 0; row < pageRowCount; row++) {
      long end =
          deleted.hasNext() ? Math.min(deleted.next() - firstPosition, pageRowCount) : pageRowCount;
      while (row < end) {
        rows[count++] = row++;
      }
    }
    return count;
  }

  private int selectByKey(DeletedKeys keys, Page page, int rowCount) {
    int count = 0;
    for (int i = 0; i < rowCount; i++) {
      Long deletedAt = keys.sequenceNumbers().get(keys.key().extractKey(page, rows[i]));
      if (deletedAt == null || deletedAt <= sequenceNumber) {
        rows[count++] = rows[i];
      }
    }
    return count;
  }

  @Override
  public void addPruningPredicate(Expression predicate) {
    input.addPruningPredicate(predicate);
  }

  @Override
  public void setTransientColumns(Set<Integer> columns) {
    input.setTransientColumns(columns);
  }

  @Override
  public void enlargePages() {
    input.enlargePages();
  }

  @Override
  public long getRetainedBytes() {
    return input.getRetainedBytes();
  }

  @Override
  public void finishReading() {
    input.finishReading();
  }

  @Override
  public void close() {
    input.close();
  }
}
