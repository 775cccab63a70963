package io.lineal.format.json;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.Page;
import io.lineal.core.column.StructColumnBuilder;
import io.lineal.core.type.DataType;
import io.lineal.format.scan.FileRequest;
import io.lineal.format.scan.ParseMode;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.TextInput;
import io.lineal.format.text.TextReader;
import java.util.List;

/** Converts the objects of one JSON file to the columns of a scan. */
public final class JsonReader implements TolerantLines.RowSink {
  private final DataType rowType;
  private final ObjectDecoder decoder;

  /** The field of {@code rowType} for each requested column, which may be requested twice. */
  private final List<Integer> fieldIndexes;

  /** The page's rows before its last malformed line; a builder cannot discard a partial row. */
  private ColumnBuilder earlierRows;

  private StructColumnBuilder rows;

  private JsonReader(FileRequest request, ReadOptions options) {
    List<Integer> columns = request.columns().stream().distinct().toList();
    fieldIndexes = request.columns().stream().map(columns::indexOf).toList();
    rowType = DataType.createStruct(columns.stream().map(request.scan().schema()::get).toList());
    decoder =
        new ObjectDecoder(
            "", rowType.children(), request.scan().schema(), options, request.requiresAllValues());
    rows = (StructColumnBuilder) ColumnBuilder.create(rowType);
    earlierRows = ColumnBuilder.create(rowType);
  }

  public static TextReader open(FileRequest request) {
    ReadOptions options = new ReadOptions(request.scan().options());
    JsonReader reader = new JsonReader(request, options);
    boolean lacksCorruptRecord =
        options.followsSpark()
            && options.getMode() == ParseMode.PERMISSIVE
            && request.requiresAllValues()
            && request.scan().schema().stream().noneMatch(options::isCorruptRecordField);
    TextInput input = new TextInput(request.file(), options);
    return new TextReader(
        request,
        input,
        options.toleratesMalformedRows()
            ? new JsonRecords(
                input,
                new TolerantLines(
                    input, reader, options.hasDeclaredSchema(), false, lacksCorruptRecord))
            : new JsonRecords(input, reader::readObject),
        reader::buildPage);
  }

  @Override
  public void readObject(JsonScanner scanner) {
    decoder.readObject(scanner, rows);
  }

  @Override
  public void appendNullRow() {
    rows.appendNull();
  }

  @Override
  public void truncateRows(int rowCount) {
    earlierRows.appendRange(rows.build(), 0, rowCount - earlierRows.getRowCount());
    rows = (StructColumnBuilder) ColumnBuilder.create(rowType);
  }

  private Page buildPage(int rowCount) {
    if (earlierRows.getRowCount() > 0) {
      truncateRows(rowCount);
      rows = (StructColumnBuilder) earlierRows;
      earlierRows = ColumnBuilder.create(rowType);
    }
    List<Column> columns = rows.build().fields();
    rows = (StructColumnBuilder) ColumnBuilder.create(rowType);
    // The next page is probably as large, so this saves growing its arrays step by step.
    for (int i = 0; i < columns.size(); i++) {
      rows.getFieldBuilder(i).reserveRows(rowCount + rowCount / 16);
      if (columns.get(i) instanceof BytesColumn text) {
        int byteCount = text.offsets()[rowCount];
        ((BytesColumnBuilder) rows.getFieldBuilder(i)).reserveBytes(byteCount + byteCount / 16);
      }
    }
    return new Page(rowCount, columns.toArray(Column[]::new)).selectColumns(fieldIndexes);
  }
}
