package io.lineal.cli.shell;

import io.lineal.planner.parser.SqlText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jline.reader.Candidate;
import org.jline.reader.Completer;
import org.jline.reader.LineReader;
import org.jline.reader.ParsedLine;

/** Completes keywords, functions, tables, and the columns of the tables in the statement. */
final class SqlCompleter implements Completer {
  private static final List<String> KEYWORDS =
      List.of(
          """
          ALL ALTER AND AS ASC BETWEEN BY CALL CASE CAST COLUMNS CREATE CROSS DELETE DESC DESCRIBE
          DISTINCT DROP ELSE END EXCEPT EXISTS EXPLAIN FALSE FROM FULL FUNCTIONS GROUP HAVING IN INNER
          INSERT INTERSECT INTERVAL INTO IS JOIN LEFT LIKE LIMIT MATCHED MERGE NAMESPACE NOT NULL ON OR
          ORDER OVER OVERWRITE PARTITION PARTITIONED QUALIFY REPLACE RIGHT SELECT SET SHOW TABLE TABLES
          TEMPORARY THEN TRUE TRUNCATE UNION UPDATE USE USING VALUES VIEW VIEWS WHEN WHERE WITH"""
              .split("\\s+"));
  private static final Pattern TABLE_REFERENCE =
      Pattern.compile("(?i)\\b(?:FROM|JOIN|INTO|UPDATE|USING)\\s+(\\w+(?:\\.\\w+)*)");

  private final ShellSession session;

  /** Each lookup is a job, so its result is kept until the next statement. */
  private final Map<String, List<String>> namesByQuery = new HashMap<>();

  SqlCompleter(ShellSession session) {
    this.session = session;
  }

  void clearNames() {
    namesByQuery.clear();
  }

  @Override
  public void complete(LineReader reader, ParsedLine line, List<Candidate> candidates) {
    String word = line.word();
    boolean isLowerCase = !word.equals(word.toUpperCase(Locale.ROOT));
    Set<String> values = new TreeSet<>();
    KEYWORDS.forEach(
        keyword -> values.add(isLowerCase ? keyword.toLowerCase(Locale.ROOT) : keyword));
    values.addAll(readNames("SHOW FUNCTIONS", 0));
    List<String> names = new ArrayList<>(session.listLocalNames());
    names.addAll(readNames("SHOW TABLES", 1));
    names.addAll(readNames("SHOW VIEWS", 1));
    names.addAll(readNames("SHOW NAMESPACES", 0));
    TABLE_REFERENCE
        .matcher(line.line())
        .results()
        .forEach(table -> names.addAll(readNames("SHOW COLUMNS IN " + table.group(1), 0)));
    names.forEach(name -> values.add(SqlText.quoteName(name)));
    values.forEach(
        value -> candidates.add(new Candidate(value, value, null, null, null, null, false)));
  }

  private List<String> readNames(String sql, int columnIndex) {
    return namesByQuery.computeIfAbsent(sql, _ -> session.readNames(sql, columnIndex));
  }
}
