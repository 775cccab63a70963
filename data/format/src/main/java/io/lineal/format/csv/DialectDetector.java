package io.lineal.format.csv;

import io.lineal.core.file.CsvDialect;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.TextInput;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Parses the first rows of a file under every dialect that the options allow, and chooses a dialect
 * only if no other is plausible.
 */
final class DialectDetector {
  private static final List<Byte> DELIMITERS =
      List.of((byte) ',', (byte) ';', (byte) '\t', (byte) '|');

  static final int MAX_ROW_COUNT = 2000;

  /** A header and the rows that show it to be one. */
  private static final int MIN_ROW_COUNT = 3;

  /** Under a wrong dialect, a closing quote can open a value that extends to the file's end. */
  private static final int MAX_INCOMPLETE_BYTES = 128 << 10;

  private final TextInput input;
  private final ReadOptions options;

  DialectDetector(TextInput input, ReadOptions options) {
    this.input = input;
    this.options = options;
  }

  /** Examines the input from its position; {@code delimiter} is null unless it is known. */
  CsvPreview detectDialect(@Nullable Byte delimiter) {
    List<CsvPreview> all = parsePreviews(delimiter);
    while (needsMoreText(all) && input.readMore()) {
      all = parsePreviews(delimiter);
    }
    List<CsvPreview> candidates = selectCandidates(all);
    List<CsvPreview> plausible = candidates.stream().filter(this::isPlausible).toList();
    if (plausible.stream().anyMatch(DialectDetector::isConclusive)) {
      plausible = plausible.stream().filter(item -> !hasUnterminatedRecord(item)).toList();
    }
    if (plausible.isEmpty()) {
      // Reading the file reports the first row that contradicts the closest dialect.
      return Collections.max(
          candidates,
          Comparator.comparing((CsvPreview item) -> !item.hasTitle())
              .thenComparingInt(CsvPreview::countRegularRows));
    }
    List<Byte> delimiters =
        plausible.stream().map(item -> item.getDialect().delimiter()).distinct().toList();
    if (delimiters.size() > 1) {
      throw input.createError(
          input.getPosition(),
          "the delimiters %s each divide the rows evenly. Set the option delimiter"
              .formatted(
                  delimiters.stream()
                      .map(item -> item == '\t' ? "tab" : "'" + (char) item.byteValue() + "'")
                      .collect(Collectors.joining(" and "))));
    }
    if (plausible.size() == 1) {
      return plausible.getFirst();
    }
    // Both escape characters fit, which matters only for a value that depends on the choice.
    CsvDialect last = plausible.getLast().getDialect();
    return parsePreview(
        new CsvDialect(last.delimiter(), last.quote(), last.escape(), last.trims(), true),
        MAX_ROW_COUNT);
  }

  private List<CsvPreview> parsePreviews(@Nullable Byte knownDelimiter) {
    byte quote = Objects.requireNonNullElse(options.findCharacter("quote"), (byte) '"');
    Byte knownEscape = options.findCharacter("escape");
    // Spark writes a backslash before a quote, where RFC 4180 doubles the quote.
    List<Byte> escapes = knownEscape == null ? List.of(quote, (byte) '\\') : List.of(knownEscape);
    List<CsvPreview> previews = new ArrayList<>();
    List<Byte> delimiters = knownDelimiter == null ? DELIMITERS : List.of(knownDelimiter);
    for (byte delimiter : delimiters) {
      for (byte escape : escapes) {
        previews.add(parsePreview(delimiter, quote, escape, delimiter == delimiters.getFirst()));
      }
    }
    return previews;
  }

  /** A few rows rule out most delimiters, and trimming, which keeps small files cheap. */
  private CsvPreview parsePreview(
      byte delimiter, byte quote, byte escape, boolean allowsOneColumn) {
    Boolean trims = options.findFlag("trim");
    CsvDialect trimmed =
        new CsvDialect(delimiter, quote, escape, !Boolean.FALSE.equals(trims), false);
    CsvPreview probe = parsePreview(trimmed, 2 * CsvPreview.MAX_TITLE_ROW_COUNT);
    if (probe.getColumnCount() == 1 && !allowsOneColumn) {
      return probe;
    } else if (trims != null || probe.hasSpacesAfterDelimiters()) {
      CsvPreview preview = parsePreview(trimmed, MAX_ROW_COUNT);
      if (trims != null || preview.hasSpacesAfterDelimiters()) {
        return preview;
      }
    }
    return parsePreview(new CsvDialect(delimiter, quote, escape, false, false), MAX_ROW_COUNT);
  }

  private CsvPreview parsePreview(CsvDialect dialect, int maxRowCount) {
    return new CsvPreview(
        input,
        dialect,
        maxRowCount,
        options.findSkippedRowCount() == null && options.getFlag("header", true),
        options.getFlag("header", true));
  }

  /** A file has one column only if no delimiter divides its first row. */
  private static List<CsvPreview> selectCandidates(List<CsvPreview> all) {
    List<CsvPreview> divided = all.stream().filter(item -> item.getColumnCount() > 1).toList();
    byte first = all.getFirst().getDialect().delimiter();
    return divided.isEmpty()
        ? all.stream().filter(item -> item.getDialect().delimiter() == first).toList()
        : divided;
  }

  /** The window grows only for a dialect that can still be chosen. */
  private boolean needsMoreText(List<CsvPreview> all) {
    List<CsvPreview> candidates = selectCandidates(all);
    return all.stream()
            .filter(item -> item.getRows().isEmpty() || candidates.contains(item))
            .anyMatch(DialectDetector::lacksRows)
        && candidates.stream().noneMatch(item -> isConclusive(item) && isPlausible(item));
  }

  static boolean lacksRows(CsvPreview preview) {
    return preview.getParsedRowCount() < MIN_ROW_COUNT
        && preview.getLastResult() >= CsvTokenizer.INCOMPLETE;
  }

  private static boolean isConclusive(CsvPreview preview) {
    return preview.getColumnCount() > 1 && !lacksRows(preview) && !hasUnterminatedRecord(preview);
  }

  private static boolean hasUnterminatedRecord(CsvPreview preview) {
    return preview.getIncompleteByteCount() > MAX_INCOMPLETE_BYTES;
  }

  private boolean isPlausible(CsvPreview preview) {
    int result = preview.getLastResult();
    return (result >= 0 || (result == CsvTokenizer.INCOMPLETE && !input.isAtEnd()))
        && preview.countRegularRows() == preview.getRows().size()
        && (options.findCharacter("escape") != null || preview.usesEscapeThroughout())
        && (!preview.hasTitle()
            || new HeaderRule(preview, options).classifyFirstRow() == HeaderRule.RowKind.HEADER);
  }
}
