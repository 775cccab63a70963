package io.lineal.format.avro;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.Page;
import io.lineal.core.column.StructColumnBuilder;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.scan.FileReader;
import io.lineal.format.scan.FileRequest;
import io.lineal.format.scan.ReadOptions;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts byte ranges of one Avro file to the columns of a scan. */
public final class AvroReader implements FileReader {
  private static final long MAX_PAGE_BYTES = 4 << 20;

  private final FileRequest request;
  private final AvroFile file;
  private final DataType rowType;
  private final ValueReader recordReader;

  /** The field of {@code rowType} for each requested column, which may be requested twice. */
  private final List<Integer> fieldIndexes;

  private final long[] positions = new long[Page.TARGET_ROW_COUNT];

  public AvroReader(FileRequest request) {
    this.request = request;
    file = new AvroFile(request.file());
    List<Field> schema = request.scan().schema();
    List<Integer> columns = request.columns().stream().distinct().toList();
    fieldIndexes = request.columns().stream().map(columns::indexOf).toList();
    rowType = DataType.createStruct(columns.stream().map(schema::get).toList());
    boolean hasDeclaredSchema = new ReadOptions(request.scan().options()).hasDeclaredSchema();
    recordReader =
        new ValueReaders(
                request.file().getUri(),
                hasDeclaredSchema,
                file.hasLegacyCalendar(),
                new UnionMembers(request.scan().options()),
                new IntegerUnits(request.scan().options()))
            .createRecordReader(
                file.getSchema(),
                rowType.children(),
                request.requiresAllValues() ? schema : null,
                "");
  }

  @Override
  public @Nullable Page readPage(long startOffset, long endOffset) {
    file.seekBlock(startOffset, request.endOffset());
    StructColumnBuilder rows = (StructColumnBuilder) ColumnBuilder.create(rowType);
    int rowCount = 0;
    while (rowCount < positions.length
        && (rowCount % 64 != 63 || rows.getRetainedBytes() < MAX_PAGE_BYTES)
        && file.readRecord(endOffset, recordReader, rows)) {
      positions[rowCount++] = file.getRecordPosition();
    }
    return rowCount == 0
        ? null
        : new Page(rowCount, rows.build().fields().toArray(Column[]::new))
            .selectColumns(fieldIndexes);
  }

  @Override
  public long[] getRowPositions(int rowCount) {
    return Arrays.copyOf(positions, rowCount);
  }

  @Override
  public void close() {
    // The decoder holds only memory, and the scan closes the pinned file.
  }
}
