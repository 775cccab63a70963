package io.lineal.format.text;

import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.Catalog;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.scan.FileRequest;
import io.lineal.format.scan.ParallelReads;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.FileSummary;
import io.lineal.format.schema.TableSample;
import io.lineal.storage.Store;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/** Reads the format text: each line, blank ones included, is a row of one STRING. */
public final class LineReader implements RecordSource {
  private static final List<Field> DEFAULT_SCHEMA = List.of(new Field("value", DataType.STRING));

  private final TextInput input;
  private BytesColumnBuilder lines = new BytesColumnBuilder();

  private LineReader(TextInput input) {
    this.input = input;
  }

  public static TextReader open(FileRequest request) {
    TextInput input = new TextInput(request.file(), new ReadOptions(request.scan().options()));
    LineReader reader = new LineReader(input);
    List<Integer> columns = Collections.nCopies(request.columns().size(), 0);
    return new TextReader(
        request,
        input,
        reader,
        rowCount -> new Page(rowCount, new Column[] {reader.lines.build()}).selectColumns(columns));
  }

  public static TableSample sampleFiles(Store store, List<InputFile> files, ReadOptions options) {
    List<Field> schema = Objects.requireNonNullElse(options.findSchema(), DEFAULT_SCHEMA);
    if (schema.size() != 1 || !schema.getFirst().type().equals(DataType.STRING)) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The option schema of the format text must be one STRING column, not '%s'"
              .formatted(options.values().get("schema")));
    }
    ToLongFunction<PinnedFile> byteCounts = TextSampling.divideSample(files, options);
    return new TableSample(
        schema,
        Map.of(),
        ParallelReads.readFiles(
            store,
            files,
            file -> summarizeFile(file, schema, options, byteCounts.applyAsLong(file))));
  }

  private static FileSummary summarizeFile(
      PinnedFile file, List<Field> schema, ReadOptions options, long byteCount) {
    try (TextInput input = new TextInput(file, options)) {
      TextSampling.Extent extent =
          TextSampling.readSample(input, new LineReader(input), options, byteCount, _ -> {});
      long textBytes =
          Math.round(extent.storedBytes() / Math.max(input.getCompressionRatio(), 1e-6));
      return new FileSummary(
          file.getUri(),
          schema,
          extent.storedBytes(),
          extent.recordCount(),
          List.of(new Catalog.ColumnStatistics(textBytes, null, null, null)));
    }
  }

  @Override
  public boolean isSplittable() {
    return input.isSeekable();
  }

  @Override
  public void seekRecord(long offset) {
    input.seekTo(offset - 1);
    input.skipLine(TextInput.LINE_ENDS);
  }

  @Override
  public int readRecords(long endOffset) {
    lines = new BytesColumnBuilder();
    while (input.getOffset() < endOffset) {
      readLines(input.clampOffset(endOffset));
      if (lines.getRowCount() > 0 || !input.readMore()) {
        break;
      }
    }
    return lines.getRowCount();
  }

  private void readLines(int end) {
    byte[] bytes = input.getBytes();
    int position = input.getPosition();
    for (int row = 0; position < end && row < Page.TARGET_ROW_COUNT; row++) {
      int lineEnd = TextInput.LINE_ENDS.findNext(bytes, position);
      int next = TextInput.skipLineBreak(bytes, lineEnd);
      if (next > input.getLimit()) {
        break;
      }
      input.markRecord(row, position);
      if (input.toleratesMalformedRows() && !input.isValidLine(position, next)) {
        input.markMalformed(row);
        lines.appendString(new String(bytes, position, lineEnd - position, StandardCharsets.UTF_8));
      } else {
        lines.appendBytes(bytes, position, lineEnd - position);
      }
      position = next;
    }
    input.consumeText(position);
  }
}
