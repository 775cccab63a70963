package io.lineal.connect.translation;

import com.google.common.html.HtmlEscapers;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.logical.Lists;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.HtmlString;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.ShowString;
import org.jspecify.annotations.Nullable;

/** Renders the first rows of a relation as {@code show} prints them, or as HTML for a notebook. */
record TableRenderer(RelationTranslator relations) {
  private static final int MIN_COLUMN_WIDTH = 3;

  /** The text becomes a literal of a job. */
  private static final long MAX_TEXT_LENGTH =
      Math.max(8 << 20, Runtime.getRuntime().maxMemory() / 64);

  /** The characters that a terminal prints in two cells. */
  private static final Pattern WIDE =
      Pattern.compile(
          "[\\u1100-\\u115F\\u2E80-\\uA4CF\\uAC00-\\uD7A3\\uF900-\\uFAFF\\uFE10-\\uFE19\\uFE30-\\uFE6F\\uFF00-\\uFF60\\uFFE0-\\uFFE6]");

  /** The cells of the header and of the rows, and the remark on the omitted ones. */
  private record Cells(List<String> header, List<List<String>> rows, String footer) {}

  Step renderText(ShowString show) {
    Cells cells = collectCells(show.getInput(), show.getNumRows(), show.getTruncate());
    String table =
        show.getVertical() ? formatRecords(cells) : formatTable(cells, show.getTruncate() > 0);
    return createResult("show_string", table + cells.footer());
  }

  Step renderHtml(HtmlString html) {
    Cells cells = collectCells(html.getInput(), html.getNumRows(), html.getTruncate());
    StringBuilder text =
        new StringBuilder("<table border='1'>\n" + formatHtmlRow(cells.header(), "th"));
    cells.rows().forEach(row -> text.append(formatHtmlRow(row, "td")));
    return createResult(
        "html_string",
        text + "</table>\n" + (cells.footer().isEmpty() ? "" : cells.footer() + "\n"));
  }

  private static String formatHtmlRow(List<String> cells, String tag) {
    return cells.stream()
        .map(cell -> "<%s>%s</%1$s>".formatted(tag, HtmlEscapers.htmlEscaper().escape(cell)))
        .collect(Collectors.joining("", "<tr>", "</tr>\n"));
  }

  private static Step createResult(String name, String text) {
    return LocalRows.createStep(
        List.of(LocalRows.createColumn(name, DataType.STRING)), List.of(List.of(text)));
  }

  private Cells collectCells(Relation relation, int requestedCount, int maxLength) {
    int rowCount = Math.max(requestedCount, 0);
    String input = relations.addRelation(relation);
    List<ColumnDescription> columns = relations.describeStep(input);
    List<List<@Nullable Object>> rows =
        relations.collectRows(
            new Step("limit", input).addList(0, rowCount + 1L),
            row -> maxLength > 0 ? shortenValues(row.stream(), maxLength) : row);
    ZoneId zone = relations.getTimeZone();
    List<List<String>> cells =
        Lists.map(
            rows.subList(0, Math.min(rowCount, rows.size())),
            row ->
                IntStream.range(0, columns.size())
                    .mapToObj(
                        i ->
                            truncateText(
                                escapeText(formatValue(columns.get(i).type(), row.get(i), zone)),
                                maxLength))
                    .toList());
    String footer = "only showing top %d %s".formatted(rowCount, rowCount == 1 ? "row" : "rows");
    return new Cells(
        Lists.map(columns, column -> escapeText(column.name())),
        cells,
        rows.size() > rowCount ? footer : "");
  }

  /**
   * Keeps one more character, byte or element of each value than {@code maxLength}, so that its
   * text is still truncated. A row with an image then takes no more heap than it shows.
   */
  private static List<@Nullable Object> shortenValues(Stream<?> values, int maxLength) {
    return values
        .<@Nullable Object>map(
            value ->
                switch (value) {
                  case String text when text.length() > maxLength ->
                      text.substring(0, maxLength + 1);
                  case byte[] bytes when bytes.length > maxLength ->
                      Arrays.copyOf(bytes, maxLength + 1);
                  case List<?> elements ->
                      shortenValues(elements.stream().limit(maxLength + 1L), maxLength);
                  case null, default -> value;
                })
        .toList();
  }

  private static String formatValue(DataType type, @Nullable Object value, ZoneId zone) {
    if (value instanceof byte[] bytes) {
      return "[" + HexFormat.ofDelimiter(" ").withUpperCase().formatHex(bytes) + "]";
    }
    if (!(value instanceof List<?> values)) {
      return value == null ? "NULL" : SqlLiterals.castToString(type, value, zone);
    }
    StringJoiner text =
        type.kind() == TypeKind.ARRAY
            ? new StringJoiner(", ", "[", "]")
            : new StringJoiner(", ", "{", "}");
    for (int i = 0; i < values.size(); i++) {
      Object child = values.get(i);
      text.add(
          switch (type.kind()) {
            case ARRAY -> formatValue(type.getElementType(), child, zone);
            case MAP ->
                formatValue(type.getKeyType(), ((List<?>) child).getFirst(), zone)
                    + " -> "
                    + formatValue(type.getValueType(), ((List<?>) child).getLast(), zone);
            default -> formatValue(type.children().get(i).type(), child, zone);
          });
    }
    return text.toString();
  }

  private static String escapeText(String text) {
    return text.replace("\n", "\\n")
        .replace("\r", "\\r")
        .replace("\t", "\\t")
        .replace("\f", "\\f")
        .replace("\b", "\\b")
        .replace("\013", "\\v")
        .replace("\007", "\\a");
  }

  private static String truncateText(String text, int maxLength) {
    if (maxLength <= 0 || text.length() <= maxLength) {
      return text;
    }
    return maxLength < 4 ? text.substring(0, maxLength) : text.substring(0, maxLength - 3) + "...";
  }

  private static int measureWidth(String text) {
    return text.length() + (int) WIDE.matcher(text).results().count();
  }

  private static int measureColumn(Stream<String> cells) {
    return cells.mapToInt(TableRenderer::measureWidth).reduce(MIN_COLUMN_WIDTH, Math::max);
  }

  private static String padText(String text, int width, boolean alignsRight) {
    String padding = " ".repeat(width - measureWidth(text));
    return alignsRight ? padding + text : text + padding;
  }

  /** Each cell is padded to the widest, so one long value multiplies by the number of rows. */
  private static void checkLength(long lineCount, long lineLength) {
    if (lineCount * lineLength > MAX_TEXT_LENGTH) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The text would have %d lines of %d characters, which is over %d in total; show fewer rows, or set truncate"
              .formatted(lineCount, lineLength, MAX_TEXT_LENGTH));
    }
  }

  private static String formatTable(Cells cells, boolean alignsRight) {
    List<List<String>> rows = Lists.concat(List.of(cells.header()), cells.rows());
    List<Integer> widths =
        IntStream.range(0, cells.header().size())
            .mapToObj(i -> measureColumn(rows.stream().map(row -> row.get(i))))
            .toList();
    checkLength(rows.size() + 3L, widths.stream().mapToLong(width -> width + 1L).sum());
    String rule = widths.stream().map("-"::repeat).collect(Collectors.joining("+", "+", "+\n"));
    List<String> lines =
        Lists.map(
            rows,
            row ->
                IntStream.range(0, row.size())
                    .mapToObj(i -> padText(row.get(i), widths.get(i), alignsRight))
                    .collect(Collectors.joining("|", "|", "|\n")));
    return rule + lines.removeFirst() + rule + String.join("", lines) + rule;
  }

  private static String formatRecords(Cells cells) {
    if (cells.rows().isEmpty()) {
      return cells.footer().isEmpty() ? "(0 rows)" : "";
    }
    int nameWidth = measureColumn(cells.header().stream());
    int valueWidth = measureColumn(cells.rows().stream().flatMap(List::stream));
    checkLength(cells.rows().size() * (cells.header().size() + 1L), 5L + nameWidth + valueWidth);
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < cells.rows().size(); index++) {
      String title = "-RECORD " + index;
      text.append(title)
          .repeat('-', Math.max(0, nameWidth + valueWidth + 5 - title.length()))
          .append('\n');
      for (int i = 0; i < cells.header().size(); i++) {
        text.append(
            " %s | %s \n"
                .formatted(
                    padText(cells.header().get(i), nameWidth, false),
                    padText(cells.rows().get(index).get(i), valueWidth, false)));
      }
    }
    return text.toString();
  }
}
