package io.lineal.format.json;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.Page;
import io.lineal.core.column.StructColumnBuilder;
import io.lineal.core.type.DataType;
import io.lineal.format.scan.FileReader;
import io.lineal.format.scan.FileRequest;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.TextInput;
import io.lineal.format.text.TextReader;
import java.util.List;

/** Converts the objects of one JSON file to the columns of a scan. */
public final class JsonReader {
  private final DataType rowType;
  private final ObjectDecoder decoder;

  /** The field of {@code rowType} for each requested column, which may be requested twice. */
  private final List<Integer> fieldIndexes;

  private StructColumnBuilder rows;

  private JsonReader(FileRequest request, ReadOptions options) {
    List<Integer> columns = request.columns().stream().distinct().toList();
    fieldIndexes = request.columns().stream().map(columns::indexOf).toList();
    rowType = DataType.createStruct(columns.stream().map(request.scan().schema()::get).toList());
    decoder =
        new ObjectDecoder(
            "", rowType.children(), request.scan().schema(), options, request.requiresAllValues());
    rows = (StructColumnBuilder) ColumnBuilder.create(rowType);
  }

  public static FileReader open(FileRequest request) {
    ReadOptions options = new ReadOptions(request.scan().options());
    JsonReader reader = new JsonReader(request, options);
    TextInput input = new TextInput(request.file(), options);
    return new TextReader(
        request,
        input,
        new JsonRecords(input, scanner -> reader.decoder.readObject(scanner, reader.rows)),
        reader::buildPage);
  }

  private Page buildPage(int rowCount) {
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
