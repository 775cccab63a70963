package io.lineal.format;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.FileOptions;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.Field;
import io.lineal.format.parquet.write.EncodingHistory;
import io.lineal.format.parquet.write.FileContent;
import io.lineal.format.parquet.write.FileSchema;
import io.lineal.format.parquet.write.PageCompressor;
import io.lineal.format.parquet.write.ParquetWriter;
import io.lineal.storage.RangeReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A small Parquet file that is part of its scan, for rows that are computed while planning. */
public record InlineFile(
    List<Field> schema, Map<String, Integer> fieldIds, byte[] content, long rowCount) {
  private static final int MAX_FILE_BYTES = 16 << 20;
  private static final int PAGE_ROW_COUNT = 1024;

  public TableScan createScan(
      String tableName, String location, List<Integer> columns, @Nullable Expression predicate) {
    return new TableScan(
        tableName,
        location,
        null,
        FileFormat.PARQUET,
        Map.of(TableScan.INLINE_CONTENT, Base64.getEncoder().encodeToString(content)),
        schema,
        fieldIds,
        rowCount == 0
            ? List.of()
            : List.of(new InputFile(location, content.length, null, Map.of())),
        columns,
        predicate);
  }

  /** Returns the reader of the scan's inline file, or else {@code store}. */
  static RangeReader selectReader(RangeReader store, TableScan scan) {
    String encoded =
        scan.fieldIds().isEmpty() ? null : scan.options().get(TableScan.INLINE_CONTENT);
    if (encoded == null) {
      return store;
    }
    byte[] bytes = Base64.getDecoder().decode(encoded);
    return (_, _, offset, target) -> target.put(bytes, (int) offset, target.remaining());
  }

  /** Collects rows in the representation of {@link JavaValues}. */
  public static final class Writer implements AutoCloseable {
    private final String tableName;
    private final List<Field> schema;
    private final Map<String, Integer> fieldIds;
    private final PageCompressor compressor =
        new PageCompressor(FileOptions.DEFAULT, new EncodingHistory());
    private final ParquetWriter writer;
    private final List<List<@Nullable Object>> rows = new ArrayList<>();

    public Writer(String tableName, List<Field> schema, Map<String, Integer> fieldIds) {
      this.tableName = tableName;
      this.schema = schema;
      this.fieldIds = fieldIds;
      writer = new ParquetWriter(new FileSchema(schema, fieldIds), compressor, MAX_FILE_BYTES);
    }

    public void addRow(List<@Nullable Object> row) {
      if (rows.size() == PAGE_ROW_COUNT) {
        writeRows();
      }
      rows.add(row);
    }

    private void writeRows() {
      Column[] columns = new Column[schema.size()];
      Arrays.setAll(
          columns,
          i ->
              JavaValues.createColumn(
                  schema.get(i).type(),
                  rows.stream().<@Nullable Object>map(row -> row.get(i)).toList()));
      writer.addPage(new Page(rows.size(), columns));
      rows.clear();
      if (writer.getFileBytes() > MAX_FILE_BYTES) {
        throw new LinealException(
            ErrorCode.TABLE_UNSUPPORTED,
            "The first %d rows of table %s exceed %d MiB, the limit of a metadata table and of a chunk of local data"
                .formatted(writer.getRowCount(), tableName, MAX_FILE_BYTES >> 20));
      }
    }

    public InlineFile finishFile() {
      if (!rows.isEmpty()) {
        writeRows();
      }
      FileContent content = writer.finishFile();
      ByteBuffer bytes = ByteBuffer.allocate((int) content.getSize());
      content.getBuffers().forEach(buffer -> bytes.put(buffer.duplicate()));
      content.releaseBuffers();
      return new InlineFile(schema, fieldIds, bytes.array(), writer.getRowCount());
    }

    @Override
    public void close() {
      compressor.close();
    }
  }
}
