package io.lineal.format.csv;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.CsvDialect;
import io.lineal.core.file.CsvLayout;
import io.lineal.core.file.InputFile;
import io.lineal.core.file.SchemaGuesses.LayoutGuess;
import io.lineal.core.type.Field;
import io.lineal.format.csv.HeaderRule.RowKind;
import io.lineal.format.scan.ParallelReads;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.TextInput;
import io.lineal.storage.Store;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Detects the layout of a CSV table from the first rows of its sampled files. */
final class LayoutDetector {
  /** One row with an extra field may have an unquoted delimiter in a value. */
  private static final int TRAILING_DELIMITER_ROW_COUNT = 2;

  /**
   * What one file suggests.
   *
   * @param ambiguity null if the option header or the column types show the kind of the first row
   * @param rows the cells of the first rows below the title
   */
  private record FileStart(
      String uri,
      CsvDialect dialect,
      boolean hasTitle,
      boolean hasHeader,
      @Nullable LinealException ambiguity,
      List<List<String>> rows) {
    int getFieldCount() {
      return rows.getFirst().size();
    }
  }

  private final ReadOptions options;

  /** The files that have rows. */
  private final List<FileStart> starts;

  LayoutDetector(Store store, List<InputFile> files, ReadOptions options) {
    this.options = options;
    starts =
        ParallelReads.readFiles(store, files, file -> readStart(file, options)).stream()
            .filter(start -> !start.rows().isEmpty())
            .toList();
  }

  /** For each part, the first file that shows it decides. Reading a file validates it. */
  CsvLayout detectLayout() {
    List<Field> declared = Objects.requireNonNullElse(options.findSchema(), List.of());
    if (starts.isEmpty()) {
      return createDefaultLayout(options, declared.size());
    }
    FileStart reference = selectStart(start -> start.ambiguity() == null);
    boolean hasHeader = reference.hasHeader();
    boolean hasTrailingDelimiter =
        options.getFlag("trailing_delimiter", detectTrailingDelimiter(hasHeader, declared.size()));
    List<List<String>> headers =
        starts.stream()
            .map(
                start ->
                    FileLayout.createHeaderNames(start.rows().getFirst(), hasTrailingDelimiter))
            .toList();
    return new CsvLayout(
        detectDialect(),
        starts.stream().anyMatch(FileStart::hasTitle),
        hasHeader,
        hasTrailingDelimiter,
        declared.isEmpty() ? headers.getFirst().size() : declared.size(),
        hasHeader && declared.isEmpty() && options.findFlag("header") == null
            ? HeaderRule.normalizeNames(reference.rows().getFirst())
            : null,
        hasHeader && !declared.isEmpty()
            ? ColumnMatcher.detectPositionalHeader(starts.getFirst().uri(), headers, declared)
            : null);
  }

  /** Returns what the layout assumes; null if the options confirm all of it. */
  @Nullable LayoutGuess findGuess() {
    if (starts.isEmpty() || options.hasDeclaredSchema()) {
      return null;
    }
    FileStart reference = selectStart(start -> start.ambiguity() == null);
    FileStart titled = selectStart(FileStart::hasTitle);
    if (reference.ambiguity() != null) {
      return new LayoutGuess(reference.ambiguity(), false);
    } else if (titled.hasTitle()) {
      return createGuess(
          "The lines above the row %s of %s can be a title or data, and the script names no column that confirms the title. Set the option skip_rows to their number and header=true, or set skip_rows=0"
              .formatted(quoteFirstRow(titled), titled.uri()),
          false);
    } else if (options.findFlag("header") != null) {
      return null;
    }
    return createGuess(
        "The row %s of %s can be a header or data, and the script names no column that confirms either. Append ?header=true or ?header=false to the table's path"
            .formatted(quoteFirstRow(reference), reference.uri()),
        reference.hasHeader() || !haveCommonFirstRow());
  }

  /** Throws if the first row of every file is ambiguous. */
  void checkAmbiguity() {
    if (!starts.isEmpty() && starts.stream().allMatch(start -> start.ambiguity() != null)) {
      throw Objects.requireNonNull(starts.getFirst().ambiguity());
    }
  }

  private static FileStart readStart(PinnedFile file, ReadOptions options) {
    try (TextInput input = new TextInput(file, options)) {
      CsvPreview preview =
          new DialectDetector(input, options).detectDialect(FilePrefix.skipPrefix(input, options));
      preview.checkFirstRows(input);
      if (!options.hasDeclaredSchema()) {
        FileLayout.checkInferredWidth(file.getUri(), preview.getColumnCount());
      }
      HeaderRule rule = new HeaderRule(preview, options);
      rule.checkTitle(input);
      RowKind kind = options.getFlag("header", false) ? RowKind.HEADER : RowKind.DATA;
      if (options.findFlag("header") == null && !preview.getRows().isEmpty()) {
        kind = rule.classifyFirstRow();
      }
      if (kind == RowKind.AMBIGUOUS && options.hasDeclaredSchema()) {
        throw rule.createAmbiguityError(input);
      }
      return new FileStart(
          file.getUri(),
          preview.getDialect(),
          preview.hasTitle(),
          kind != RowKind.DATA,
          kind == RowKind.AMBIGUOUS ? rule.createAmbiguityError(input) : null,
          preview.getRows().stream()
              .limit(1 + TRAILING_DELIMITER_ROW_COUNT)
              .map(preview::decodeCells)
              .toList());
    }
  }

  private CsvDialect detectDialect() {
    FileStart divided = selectStart(start -> start.getFieldCount() > 1);
    CsvDialect dialect = divided.dialect();
    for (FileStart start : starts) {
      if (start.getFieldCount() > 1 && start.dialect().delimiter() != dialect.delimiter()) {
        throw new LinealException(
            ErrorCode.CORRUPT_INPUT,
            "%s and %s have different delimiters. Set the option delimiter, or define one table for each"
                .formatted(divided.uri(), start.uri()));
      }
    }
    CsvDialect escaped = selectStart(start -> !start.dialect().isEscapeUnknown()).dialect();
    return new CsvDialect(
        dialect.delimiter(),
        dialect.quote(),
        escaped.escape(),
        dialect.trims(),
        escaped.isEscapeUnknown());
  }

  /** Returns whether the first rows of data end with an empty field beyond the columns. */
  private boolean detectTrailingDelimiter(boolean hasHeader, int declaredCount) {
    return starts.stream()
            .flatMap(
                start -> {
                  int count =
                      hasHeader || declaredCount == 0 ? start.getFieldCount() : declaredCount;
                  return start.rows().stream()
                      .skip(hasHeader ? 1 : 0)
                      .map(cells -> cells.size() > count && cells.getLast().isEmpty());
                })
            .limit(TRAILING_DELIMITER_ROW_COUNT)
            .filter(Boolean::booleanValue)
            .count()
        == TRAILING_DELIMITER_ROW_COUNT;
  }

  static CsvLayout createDefaultLayout(ReadOptions options, int columnCount) {
    Byte escape = options.findCharacter("escape");
    CsvDialect dialect =
        new CsvDialect(
            Objects.requireNonNullElse(options.findCharacter("delimiter"), (byte) ','),
            Objects.requireNonNullElse(options.findCharacter("quote"), (byte) '"'),
            Objects.requireNonNullElse(escape, (byte) '\\'),
            options.getFlag("trim", false),
            escape == null);
    return new CsvLayout(
        dialect,
        false,
        options.getFlag("header", false),
        options.getFlag("trailing_delimiter", false),
        columnCount,
        null,
        null);
  }

  /** Such a row is probably a header, unless the files are copies. */
  private boolean haveCommonFirstRow() {
    return starts.stream().map(start -> start.rows().getFirst()).distinct().count() == 1
        && starts.stream().map(FileStart::rows).distinct().count() > 1;
  }

  /** Returns the first file that meets {@code condition}, or else the first file. */
  private FileStart selectStart(Predicate<FileStart> condition) {
    return starts.stream().filter(condition).findFirst().orElse(starts.getFirst());
  }

  private static String quoteFirstRow(FileStart start) {
    byte[] text = start.rows().getFirst().toString().getBytes(StandardCharsets.UTF_8);
    return TextInput.quoteText(text, 0, text.length);
  }

  private static LayoutGuess createGuess(String message, boolean isDisplayable) {
    return new LayoutGuess(new LinealException(ErrorCode.INVALID_ARGUMENT, message), isDisplayable);
  }
}
