package io.lineal.planner.parser;

import io.lineal.core.plan.SourcePosition;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** The text of a script, addressed by line and column. */
public final class SourceText {
  private final String sql;
  private final List<String> lines;

  public SourceText(String sql) {
    this.sql = sql;
    lines = new ArrayList<>(sql.lines().toList());
  }

  /** Returns the script without any appended text. */
  public String getScript() {
    return sql;
  }

  /** Gives {@code text} the lines after all earlier text, and returns the number of the latter. */
  int appendText(String text) {
    int lineCount = lines.size();
    text.lines().forEach(lines::add);
    return lineCount;
  }

  /** Returns the text of a span, on one line. */
  public String getText(SourcePosition position) {
    StringJoiner text = new StringJoiner(" ");
    for (int number = position.line(); number <= position.endLine(); number++) {
      String line = lines.get(number - 1);
      int start = number == position.line() ? position.column() - 1 : 0;
      int end = number == position.endLine() ? position.endColumn() : line.length();
      text.add(line.substring(start, end).strip());
    }
    return text.toString();
  }
}
