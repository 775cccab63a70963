package io.lineal.cli.process;

import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Text for a terminal. */
public final class TerminalText {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

  /** A longer value is printed whole, but the other rows are not padded to its length. */
  private static final int MAX_COLUMN_WIDTH = 200;

  private TerminalText() {}

  /** Keeps data from moving the cursor or breaking a line. */
  public static String escapeControls(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    switch (match.group()) {
                      case "\n" -> "\\n";
                      case "\t" -> "\\t";
                      default -> "\\x%02x".formatted((int) match.group().charAt(0));
                    }));
  }

  /** Aligns the columns of a table whose first row is the header. */
  public static String formatTable(List<List<String>> rows) {
    List<List<String>> cells =
        new ArrayList<>(
            rows.stream()
                .map(row -> row.stream().map(TerminalText::escapeControls).toList())
                .toList());
    int[] widths =
        IntStream.range(0, cells.getFirst().size())
            .map(
                column ->
                    cells.stream()
                        .mapToInt(row -> Math.min(row.get(column).length(), MAX_COLUMN_WIDTH))
                        .max()
                        .orElseThrow())
            .toArray();
    cells.add(1, Arrays.stream(widths).mapToObj("-"::repeat).toList());
    return cells.stream()
        .map(
            row ->
                IntStream.range(0, widths.length)
                        .mapToObj(
                            column ->
                                row.get(column)
                                    + " "
                                        .repeat(
                                            Math.max(widths[column] - row.get(column).length(), 0)))
                        .collect(Collectors.joining("  "))
                        .stripTrailing()
                    + "\n")
        .collect(Collectors.joining());
  }

  /** Throws if a write to standard output has failed, which {@code System.out} only records. */
  public static void checkOutput() {
    if (System.out.checkError()) {
      throw new LinealException(
          ErrorCode.DISK_FULL,
          "Standard output is closed or its disk is full, so the output is incomplete");
    }
  }

  public static void printJson(Object value) throws IOException {
    System.out.println(
        Serialization.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(value));
  }
}
