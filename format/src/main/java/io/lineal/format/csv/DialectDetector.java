package io.lineal.format.csv;

import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.TextInput;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the dialect under which the first rows of a file most consistently have several fields.
 */
final class DialectDetector {
  private static final String DELIMITERS = ",;\t|";
  private static final int MAX_RECORD_COUNT = 2000;
  private static final double MIN_CONSISTENCY = 0.5;

  /**
   * How well a dialect fits.
   *
   * @param fieldCount the most frequent number of fields in a row
   * @param consistency the share of the rows that have it
   * @param includesFirstRow whether the first row, usually the header, has it
   */
  record Fit(CsvDialect dialect, int fieldCount, double consistency, boolean includesFirstRow) {}

  private static final Comparator<Fit> FIT_ORDER =
      Comparator.comparing(Fit::includesFirstRow)
          .thenComparingDouble(Fit::consistency)
          .thenComparingInt(Fit::fieldCount);

  private DialectDetector() {}

  /**
   * Examines the input's window from its position; {@code delimiter} is null unless it is known.
   */
  static Fit detectDialect(TextInput input, ReadOptions options, @Nullable Byte delimiter) {
    byte quote = Objects.requireNonNullElse(options.findCharacter("quote"), (byte) '"');
    Byte escape = options.findCharacter("escape");
    byte[] delimiters =
        delimiter == null ? DELIMITERS.getBytes(StandardCharsets.US_ASCII) : new byte[] {delimiter};
    // Spark writes a backslash before a quote, where RFC 4180 doubles the quote.
    byte[] escapes = escape == null ? new byte[] {quote, '\\'} : new byte[] {escape};
    Fit first = null;
    Fit best = null;
    List<Fit> fits = new ArrayList<>();
    for (byte candidate : delimiters) {
      boolean trims = options.getFlag("trim", isFollowedBySpaces(input, candidate));
      for (byte escapeCandidate : escapes) {
        Fit fit = measureFit(input, new CsvDialect(candidate, quote, escapeCandidate, trims));
        fits.add(fit);
        first =
            first == null || (candidate == delimiters[0] && fit.consistency() > first.consistency())
                ? fit
                : first;
        if (fit.fieldCount() > 1
            && fit.consistency() >= MIN_CONSISTENCY
            && (best == null || FIT_ORDER.compare(fit, best) > 0)) {
          best = fit;
        }
      }
    }
    if (best != null && best.dialect().delimiter() == ',') {
      checkRivals(input, best, fits);
    }
    return Objects.requireNonNullElse(best, Objects.requireNonNull(first));
  }

  /** Commas are frequent within values, as in {@code a;1,5}, so more of them prove nothing. */
  private static void checkRivals(TextInput input, Fit commas, List<Fit> fits) {
    for (Fit fit : fits) {
      byte delimiter = fit.dialect().delimiter();
      if ((delimiter == ';' || delimiter == '\t')
          && fit.fieldCount() > 1
          && fit.includesFirstRow()
          && fit.consistency() >= commas.consistency()) {
        throw input.createError(
            input.getPosition(),
            "both commas and %s divide the rows evenly. Set the option delimiter"
                .formatted(delimiter == ';' ? "semicolons" : "tabs"));
      }
    }
  }

  /** Returns whether the first line has delimiters, each with a space after it. */
  private static boolean isFollowedBySpaces(TextInput input, byte delimiter) {
    byte[] bytes = input.getBytes();
    boolean hasDelimiter = false;
    for (int i = input.getPosition(); bytes[i] != '\n' && bytes[i] != '\r'; i++) {
      if (bytes[i] == delimiter && bytes[i + 1] != ' ') {
        return false;
      }
      hasDelimiter |= bytes[i] == delimiter;
    }
    return hasDelimiter;
  }

  private static Fit measureFit(TextInput input, CsvDialect dialect) {
    CsvTokenizer tokenizer = new CsvTokenizer(dialect);
    Map<Integer, Integer> frequencies = new LinkedHashMap<>();
    int recordCount = 0;
    int position = input.getPosition();
    while (position >= 0 && position < input.getLimit() && recordCount < MAX_RECORD_COUNT) {
      tokenizer.truncateFields(0);
      position = tokenizer.parseRecord(input.getBytes(), position, input.getLimit());
      if (position >= 0 && !tokenizer.areBlank(input.getBytes(), 0)) {
        frequencies.merge(tokenizer.getFieldCount(), 1, Integer::sum);
        recordCount++;
      }
    }
    boolean hasError =
        position == CsvTokenizer.MALFORMED
            || (position == CsvTokenizer.INCOMPLETE && input.isAtEnd());
    int fieldCount = 1;
    int frequency = 0;
    for (Map.Entry<Integer, Integer> entry : frequencies.entrySet()) {
      if (entry.getValue() > frequency || (entry.getValue() == frequency && fieldCount == 1)) {
        fieldCount = entry.getKey();
        frequency = entry.getValue();
      }
    }
    double consistency = (double) frequency / Math.max(recordCount + (hasError ? 1 : 0), 1);
    return new Fit(
        dialect,
        fieldCount,
        consistency,
        frequencies.keySet().stream().findFirst().orElse(0) == fieldCount);
  }
}
