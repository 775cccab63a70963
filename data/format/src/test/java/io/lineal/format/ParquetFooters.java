package io.lineal.format;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.Uris;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;

/** Builds Parquet files with the footers that other writers produce. */
final class ParquetFooters {
  private ParquetFooters() {}

  /** Writes a file with the one column {@code c}, and applies {@code change} to its footer. */
  static Path writeColumn(
      Path directory, DataType type, List<Object> values, Consumer<FileMetaData> change) {
    Page page = new Page(values.size(), new Column[] {JavaValues.createColumn(type, values)});
    String uri =
        TestFiles.writeTable(
                directory.resolve(UUID.randomUUID().toString()),
                List.of(new Field("c", type)),
                List.of(page))
            .getFirst()
            .uri();
    return rewriteFooter(Uris.convertToPath(uri), change);
  }

  /** Appends a changed copy of the footer, which then replaces the original. */
  static Path rewriteFooter(Path file, Consumer<FileMetaData> change) {
    return rewriteFooter(file, change, _ -> {});
  }

  /** {@code byteChange} edits the serialized footer, for what the Thrift classes cannot express. */
  static Path rewriteFooter(Path file, Consumer<FileMetaData> change, Consumer<byte[]> byteChange) {
    try {
      byte[] content = Files.readAllBytes(file);
      int trailerOffset = content.length - 8;
      ByteBuffer trailer =
          ByteBuffer.wrap(Arrays.copyOfRange(content, trailerOffset, content.length))
              .order(ByteOrder.LITTLE_ENDIAN);
      FileMetaData footer =
          Util.readFileMetaData(
              new ByteArrayInputStream(
                  content, trailerOffset - trailer.getInt(0), trailer.getInt(0)));
      change.accept(footer);
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      Util.writeFileMetaData(footer, output);
      output.write(trailer.putInt(0, output.size()).array());
      byte[] bytes = output.toByteArray();
      byteChange.accept(bytes);
      return Files.write(file, bytes, StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static ColumnMetaData getFirstChunk(FileMetaData footer) {
    return footer.getRow_groups().getFirst().getColumns().getFirst().getMeta_data();
  }

  /** Returns the first column of the row groups that {@code function(c, operands)} may match. */
  static List<Object> readPrunedValues(Path file, String function, Object... operands) {
    TableScan scan = TestFiles.planScan(file);
    DataType type = scan.schema().getFirst().type();
    Expression column = new Expression.ColumnReference(0, type);
    Expression predicate =
        new Expression.Call(
            function,
            operands.length == 0
                ? List.of(column)
                : List.of(column, JavaValues.createLiteral(type, operands[0])),
            DataType.BOOLEAN,
            null);
    return readValues(
        TestFiles.createParquetScan(
            scan.schema(), scan.fieldIds(), scan.getFileList().decodeFiles(), predicate));
  }

  static List<Object> readValues(TableScan scan) {
    return TestFiles.readRows(scan).stream().map(List::getFirst).toList();
  }
}
