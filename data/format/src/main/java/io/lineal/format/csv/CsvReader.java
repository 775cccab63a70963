package io.lineal.format.csv;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.Page;
import io.lineal.core.file.CsvLayout;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.scan.FileRequest;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.FieldNames;
import io.lineal.format.text.TextInput;
import io.lineal.format.text.TextReader;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the rows of one CSV file to the columns of a scan. */
public final class CsvReader {
  private final TextInput input;
  private final CsvRecords records;
  private final RowChecker checker;
  private final List<Field> fields;

  /** The converter of each of {@code fields}; null if the file does not have the column. */
  private final @Nullable CsvColumn[] columns;

  /** The fields that must be empty, because the table has no column for them. */
  private final int[] unknownFields;

  private final List<String> names;
  private final boolean followsSpark;

  private CsvReader(FileRequest request, TextInput input) {
    ReadOptions options = new ReadOptions(request.scan().options());
    CsvLayout tableLayout = Objects.requireNonNull(request.scan().csvLayout());
    FileLayout layout =
        options.followsSpark()
            ? new SparkLayout(input, tableLayout, options)
                .readHeader(
                    request
                        .scan()
                        .coversSchema(
                            field ->
                                options.isPartitionField(field)
                                    || options.isCorruptRecordField(field)))
            : new LayoutValidator(input, tableLayout, options).readHeader();
    this.input = input;
    followsSpark = options.followsSpark();
    records = new CsvRecords(input, layout, options);
    checker = new RowChecker(input, layout, records, options);
    fields = request.columns().stream().map(request.scan().schema()::get).toList();
    names =
        ColumnMatcher.matchNames(
            input, layout.names(), tableLayout, options, request.scan().schema());
    List<Field> fileFields = names.stream().map(name -> new Field(name, DataType.STRING)).toList();
    columns = new CsvColumn[fields.size()];
    for (int i = 0; i < columns.length; i++) {
      int index = FieldNames.findField(fileFields, fields.get(i).name());
      columns[i] = index < 0 ? null : new CsvColumn(fields.get(i), index, options);
    }
    boolean requiresAllValues = request.requiresAllValues();
    unknownFields =
        IntStream.range(0, names.size())
            .filter(i -> requiresAllValues || names.get(i).equals(ColumnMatcher.NO_COLUMN))
            .filter(i -> FieldNames.findField(request.scan().schema(), names.get(i)) < 0)
            .toArray();
  }

  public static TextReader open(FileRequest request) {
    TextInput input = new TextInput(request.file(), new ReadOptions(request.scan().options()));
    try {
      CsvReader reader = new CsvReader(request, input);
      return new TextReader(request, input, reader.records, reader::buildPage);
    } catch (RuntimeException e) {
      input.close();
      throw e;
    }
  }

  private Page buildPage(int rowCount) {
    checker.checkRepeatedHeader(rowCount);
    for (int field : unknownFields) {
      checkEmpty(field, rowCount);
    }
    Column[] result = new Column[columns.length];
    for (int i = 0; i < result.length; i++) {
      CsvColumn column = columns[i];
      result[i] =
          column == null
              ? ConstantColumn.createNulls(fields.get(i).type(), rowCount)
              : column.convertRows(input, records, rowCount);
    }
    checker.checkTotals(rowCount);
    return new Page(rowCount, result);
  }

  private void checkEmpty(int field, int rowCount) {
    CsvTokenizer ranges = records.getFields();
    for (int index = field; index < rowCount * names.size(); index += names.size()) {
      if (ranges.getStart(index) == ranges.getEnd(index)) {
        continue;
      }
      if (input.toleratesMalformedRows() && names.get(field).equals(ColumnMatcher.NO_COLUMN)) {
        input.markMalformed(index / names.size());
      } else {
        throw input.createError(
            ranges.getStart(index),
            names.get(field).equals(ColumnMatcher.NO_COLUMN)
                ? "the row has more values than the option schema has columns for this file; name each column in the header, or set header=false&skip_rows=1"
                : "column '%s' is not in the schema, which was inferred from a sample. Declare the option schema, or set %ssample_files=all"
                    .formatted(names.get(field), followsSpark ? "conventions=lineal and " : ""));
      }
    }
  }
}
