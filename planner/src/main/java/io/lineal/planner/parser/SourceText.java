package io.lineal.planner.parser;

import io.lineal.core.plan.SourcePosition;
import java.util.List;
import java.util.StringJoiner;

/** The text of a script, addressed by line and column. */
public final class SourceText {
  private final List<String> lines;

  public SourceText(String sql) {
    lines = sql.lines().toList();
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
