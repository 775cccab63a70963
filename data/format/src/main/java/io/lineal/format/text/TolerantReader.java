package io.lineal.format.text;

import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.Page;
import io.lineal.core.task.Cancellation;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.scan.FileReader;
import io.lineal.format.scan.FileRequest;
import io.lineal.format.scan.ParseMode;
import io.lineal.format.scan.ReadOptions;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts the malformed rows of a text file, and drops them or fills the corrupt record column. */
public final class TolerantReader implements FileReader {
  private final TextReader reader;
  private final boolean dropsRows;

  /** The index in a parsed page of each requested column; the corrupt record is appended to it. */
  private final List<Integer> outputColumns;

  private long malformedRowCount;
  private int parsedRowCount;

  /** The parsed rows that the last page has; null for all. */
  private int @Nullable [] keptRows;

  private TolerantReader(TextReader reader, boolean dropsRows, List<Integer> outputColumns) {
    this.reader = reader;
    this.dropsRows = dropsRows;
    this.outputColumns = outputColumns;
  }

  /** Converts every declared column, so that no query's columns decide which rows are malformed. */
  public static FileReader open(FileRequest request, Function<FileRequest, TextReader> opener) {
    ReadOptions options = new ReadOptions(request.scan().options());
    if (!options.toleratesMalformedRows()) {
      return opener.apply(request);
    }
    List<Field> schema = request.scan().schema();
    List<Integer> parsedColumns =
        IntStream.range(0, schema.size())
            .filter(i -> options.hasDeclaredSchema() || request.columns().contains(i))
            .filter(i -> !request.partitionValues().containsKey(schema.get(i).name()))
            .filter(i -> !options.isCorruptRecordField(schema.get(i)))
            .boxed()
            .toList();
    return new TolerantReader(
        opener.apply(request.withColumns(parsedColumns)),
        options.getMode() == ParseMode.DROPMALFORMED,
        request.columns().stream()
            .map(parsedColumns::indexOf)
            .map(index -> index < 0 ? parsedColumns.size() : index)
            .toList());
  }

  @Override
  public @Nullable Page readPage(long startOffset, long endOffset) {
    while (true) {
      Page parsed = reader.readPage(startOffset, endOffset);
      if (parsed == null) {
        return null;
      }
      Map<Integer, String> malformedRows = reader.getMalformedRows();
      malformedRowCount += malformedRows.size();
      parsedRowCount = parsed.rowCount();
      Page page =
          parsed.appendColumns(createCorruptRecords(malformedRows)).selectColumns(outputColumns);
      if (!dropsRows || malformedRows.isEmpty()) {
        keptRows = null;
        return page;
      }
      int[] rows =
          IntStream.range(0, parsedRowCount)
              .filter(row -> !malformedRows.containsKey(row))
              .toArray();
      keptRows = rows;
      if (rows.length > 0) {
        return page.gatherRows(rows, 0, rows.length);
      }
      Cancellation.checkCancelled();
    }
  }

  private Column createCorruptRecords(Map<Integer, String> malformedRows) {
    if (dropsRows || malformedRows.isEmpty()) {
      return ConstantColumn.createNulls(DataType.STRING, parsedRowCount);
    }
    BytesColumnBuilder records = new BytesColumnBuilder();
    for (int row = 0; row < parsedRowCount; row++) {
      String line = malformedRows.get(row);
      if (line == null) {
        records.appendNull();
      } else {
        records.appendString(line);
      }
    }
    return records.build();
  }

  @Override
  public long[] getRowPositions(int rowCount) {
    long[] positions = reader.getRowPositions(parsedRowCount);
    return keptRows == null
        ? positions
        : IntStream.of(keptRows).mapToLong(row -> positions[row]).toArray();
  }

  @Override
  public long getMalformedRowCount() {
    return malformedRowCount;
  }

  @Override
  public void close() {
    reader.close();
  }
}
