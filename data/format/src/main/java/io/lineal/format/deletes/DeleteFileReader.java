package io.lineal.format.deletes;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.DeleteFile;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.parquet.read.ParquetReader;
import io.lineal.format.scan.DecodingErrors;
import io.lineal.format.scan.ScanInput;
import io.lineal.format.scan.ScanMemory;
import io.lineal.format.splits.SplitCursor;
import io.lineal.storage.RangeReader;
import io.lineal.storage.StoreErrors;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Reads whole delete files, and checks them against their manifest entries. */
public final class DeleteFileReader {
  private static final List<Field> POSITION_SCHEMA =
      List.of(new Field("file_path", DataType.STRING), new Field("pos", DataType.BIGINT));
  private static final Map<String, Integer> POSITION_FIELD_IDS =
      Map.of("file_path", 2147483546, "pos", 2147483545);
  private static final int VECTOR_MAGIC = 0xD1D33964;

  private final RangeReader store;
  private final String tableName;

  public DeleteFileReader(RangeReader store, String tableName) {
    this.store = store;
    this.tableName = tableName;
  }

  /** Returns the deleted positions by the location of their data file. */
  Map<String, RoaringBitmap> readPositions(DeleteFile file) {
    Map<String, RoaringBitmap> positions = new HashMap<>();
    readPages(
        file,
        POSITION_SCHEMA,
        POSITION_FIELD_IDS,
        List.copyOf(POSITION_FIELD_IDS.values()),
        List.of(0, 1),
        page -> addPositions(file, page, positions));
    return positions;
  }

  private void addPositions(DeleteFile file, Page page, Map<String, RoaringBitmap> positions) {
    Column paths = page.getColumn(0);
    int pathRow = -1;
    RoaringBitmap bitmap = new RoaringBitmap();
    for (int row = 0; row < page.rowCount(); row++) {
      if (paths.isNull(row)
          || !(JavaValues.getValue(DataType.BIGINT, page.getColumn(1), row) instanceof Long pos)) {
        throw createDamageError(file, "a file_path or pos is NULL");
      }
      // Consecutive rows mostly share a dictionary entry, which is then decoded once.
      if (Column.getBaseRow(paths, row) != pathRow) {
        pathRow = Column.getBaseRow(paths, row);
        String path = String.valueOf(JavaValues.getValue(DataType.STRING, paths, row));
        bitmap = positions.computeIfAbsent(path, _ -> new RoaringBitmap());
      }
      bitmap.add(checkPosition(file, pos));
    }
  }

  /** The blob is a length, a magic number, a portable 64-bit Roaring bitmap and a CRC-32. */
  public RoaringBitmap readVector(DeleteFile file) {
    if (file.size() < 3 * Integer.BYTES || file.size() > Integer.MAX_VALUE) {
      throw createDamageError(file, "its deletion vector has %d bytes".formatted(file.size()));
    }
    ByteBuffer blob = ByteBuffer.allocate((int) file.size());
    long offset = Objects.requireNonNull(file.vectorOffset());
    StoreErrors.runRequest(
        file.uri(), () -> store.readRange(file.uri(), null, offset, blob.slice()));
    int length = blob.capacity() - 2 * Integer.BYTES;
    CRC32 checksum = new CRC32();
    checksum.update(blob.array(), Integer.BYTES, length);
    if (blob.getInt(0) != length
        || blob.getInt(Integer.BYTES) != VECTOR_MAGIC
        || blob.getInt(Integer.BYTES + length) != (int) checksum.getValue()) {
      throw createDamageError(
          file, "the deletion vector at offset %d has a wrong header or CRC-32".formatted(offset));
    }
    Roaring64NavigableMap vector = new Roaring64NavigableMap();
    try {
      vector.deserializePortable(
          new DataInputStream(
              new ByteArrayInputStream(blob.array(), 2 * Integer.BYTES, length - Integer.BYTES)));
    } catch (IOException | RuntimeException e) {
      throw DecodingErrors.translateFailure(file.uri(), describeDamage(file, e.toString()), e);
    }
    checkRowCount(file, vector.getLongCardinality());
    RoaringBitmap positions = new RoaringBitmap();
    vector.forEach(position -> positions.add(checkPosition(file, position)));
    return positions;
  }

  /** Reads {@code columns} of a Parquet file, which must have the fields {@code requiredIds}. */
  public void readPages(
      DeleteFile file,
      List<Field> schema,
      Map<String, Integer> fieldIds,
      List<Integer> requiredIds,
      List<Integer> columns,
      Consumer<Page> consumer) {
    TableScan scan =
        new TableScan(
            tableName,
            file.uri(),
            null,
            FileFormat.PARQUET,
            Map.of(
                TableScan.REQUIRED_FIELD_IDS,
                requiredIds.stream().map(String::valueOf).collect(Collectors.joining(","))),
            schema,
            fieldIds,
            List.of(new InputFile(file.uri(), file.size(), null, Map.of())),
            columns,
            null);
    long rowCount = 0;
    try (TaskInput input =
        new ScanInput(
            store,
            scan,
            SplitCursor.openList(scan.getFileList()),
            1,
            new TaskRange(0, 1),
            request -> new ParquetReader(request, ScanMemory.UNLIMITED),
            ScanMemory.UNLIMITED.readAheadBudget())) {
      for (Page page = input.readPage(0); page != null; page = input.readPage(0)) {
        rowCount += page.rowCount();
        consumer.accept(page);
      }
      input.finishReading();
    } catch (LinealException e) {
      throw e.getCode() == ErrorCode.CORRUPT_INPUT
          ? new LinealException(e.getCode(), describeDamage(file, "" + e.getMessage()), e)
          : e;
    }
    checkRowCount(file, rowCount);
  }

  private void checkRowCount(DeleteFile file, long rowCount) {
    if (rowCount != file.rowCount()) {
      throw createDamageError(
          file, "it has %d rows, but its manifest says %d".formatted(rowCount, file.rowCount()));
    }
  }

  private int checkPosition(DeleteFile file, long position) {
    if (position < 0 || position > Integer.MAX_VALUE) {
      throw createDamageError(
          file, "position %d is not between 0 and %d".formatted(position, Integer.MAX_VALUE));
    }
    return (int) position;
  }

  LinealException createDamageError(DeleteFile file, String reason) {
    return new LinealException(ErrorCode.CORRUPT_INPUT, describeDamage(file, reason));
  }

  private String describeDamage(DeleteFile file, String reason) {
    return "Cannot apply the delete file %s of table %s: %s"
        .formatted(file.uri(), tableName, reason);
  }
}
