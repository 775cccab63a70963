package io.lineal.planner.parser;

import io.lineal.core.plan.CallId;
import io.lineal.core.plan.SourcePosition;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.StringJoiner;
import org.apache.calcite.sql.SqlNode;

/** The text of a script, addressed by line and column. */
public final class SourceText {
  private final String sql;
  private final List<String> lines;
  private final IdentityHashMap<SqlNode, Integer> callOrdinals = new IdentityHashMap<>();

  public SourceText(String sql) {
    this.sql = sql;
    lines = new ArrayList<>(sql.lines().toList());
  }

  /** Returns the script without any appended text. */
  public String getScript() {
    return sql;
  }

  /** Gives {@code text} the lines after all earlier text, and returns the number of the latter. */
  public int appendText(String text) {
    int lineCount = lines.size();
    text.lines().forEach(lines::add);
    return lineCount;
  }

  /** Returns the same id each time that one node is analyzed, also if the node has no text. */
  public CallId identifyCall(SqlNode node) {
    SourcePosition position = SqlErrors.getPosition(node);
    return new CallId(
        position,
        position.equals(SourcePosition.NONE)
            ? callOrdinals.computeIfAbsent(node, _ -> callOrdinals.size() + 1)
            : 0);
  }

  /** Returns the text of a span, on one line. */
  public String getText(SourcePosition position) {
    StringJoiner text = new StringJoiner(" ");
    for (int number = Math.max(position.line(), 1); number <= position.endLine(); number++) {
      String line = lines.get(number - 1);
      int start = number == position.line() ? position.column() - 1 : 0;
      int end = number == position.endLine() ? position.endColumn() : line.length();
      text.add(line.substring(start, end).strip());
    }
    return text.toString();
  }
}
