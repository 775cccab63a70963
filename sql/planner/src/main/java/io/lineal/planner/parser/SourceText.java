package io.lineal.planner.parser;

import io.lineal.core.error.ErrorSite;
import io.lineal.core.expression.CallId;
import io.lineal.core.expression.SourcePosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.StringJoiner;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** The text of a script, addressed by line and column. */
public final class SourceText {
  private final String sql;
  private final List<String> lines;
  private final int scriptLineCount;
  private @Nullable List<SourcePosition> statementStarts;
  private final IdentityHashMap<SqlNode, Integer> callOrdinals = new IdentityHashMap<>();

  public SourceText(String sql) {
    this.sql = sql;
    lines = new ArrayList<>(sql.lines().toList());
    scriptLineCount = lines.size();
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

  /** Returns the site of a span, which is unknown if that is not in the script. */
  public ErrorSite findSite(SourcePosition span) {
    return span.line() < 1 || span.line() > scriptLineCount
        ? ErrorSite.NONE
        : createSite(countStatementsUpTo(span), span);
  }

  /**
   * Returns the first token of the statement that contains {@code span}, or else of the last one.
   */
  public ErrorSite findStatementSite(SourcePosition span) {
    int statement =
        findSite(span).isKnown() ? countStatementsUpTo(span) : getStatementStarts().size();
    return statement == 0
        ? ErrorSite.NONE
        : createSite(statement, getStatementStarts().get(statement - 1));
  }

  private static ErrorSite createSite(int statement, SourcePosition span) {
    return new ErrorSite(statement, span.line(), span.column(), span.endLine(), span.endColumn());
  }

  private int countStatementsUpTo(SourcePosition span) {
    int index =
        Collections.binarySearch(
            getStatementStarts(),
            span,
            Comparator.comparingInt(SourcePosition::line).thenComparingInt(SourcePosition::column));
    return index >= 0 ? index + 1 : -index - 1;
  }

  private List<SourcePosition> getStatementStarts() {
    if (statementStarts == null) {
      statementStarts = TokenSource.listStatementStarts(sql);
    }
    return statementStarts;
  }
}
