package io.lineal.planner.parser;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * A WHEN clause of MERGE, or the action of DELETE or UPDATE.
 *
 * @param assignments empty for DELETE, {@code UPDATE SET *} and {@code INSERT *}
 */
public record RowChange(
    Match match, @Nullable SqlNode condition, boolean deletes, List<Assignment> assignments) {
  /** The sides of the join that have a row, in the order that MERGE requires of its clauses. */
  public enum Match {
    BOTH,
    SOURCE_ONLY,
    TARGET_ONLY
  }

  public record Assignment(SqlIdentifier column, SqlNode value) {}

  static void addClause(List<RowChange> clauses, RowChange clause, Token keyword) {
    if (!clauses.isEmpty()) {
      RowChange previous = clauses.getLast();
      if (previous.match.compareTo(clause.match) > 0) {
        throw ScriptParser.createSyntaxError(
            keyword, "the order of the clauses is MATCHED, NOT MATCHED, NOT MATCHED BY SOURCE");
      }
      if (previous.match == clause.match && previous.condition == null) {
        throw ScriptParser.createSyntaxError(
            keyword, "only the last clause of its kind may omit the condition");
      }
    }
    clauses.add(clause);
  }

  static List<Assignment> pairValues(List<SqlIdentifier> columns, List<SqlNode> values, Token end) {
    if (columns.size() != values.size()) {
      throw ScriptParser.createSyntaxError(
          end, "INSERT has %d columns but %d values".formatted(columns.size(), values.size()));
    }
    return IntStream.range(0, columns.size())
        .mapToObj(i -> new Assignment(columns.get(i), values.get(i)))
        .toList();
  }
}
