package io.lineal.planner.analyzer;

import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.RowChange;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.parser.Syntax;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/**
 * What one statement can do to its table.
 *
 * @param columnNames in lower case
 * @param isRowLevel whether the statement is DELETE, UPDATE or MERGE
 * @param matchedKey the table {@code t} of {@code DELETE ... WHERE k IN (SELECT k FROM t)}
 */
record TableChange(
    SqlIdentifier name,
    List<String> columnNames,
    Removal removal,
    Addition addition,
    boolean isRowLevel,
    @Nullable String matchedKey) {
  /** An update removes the old version of a row. */
  enum Removal {
    NONE,
    SOME,
    ALL
  }

  enum Addition {
    NONE,
    UPDATED_ROWS,
    NEW_ROWS
  }

  static TableChange describeWrite(Statement.Write statement, TableTarget target) {
    return new TableChange(
        statement.table(),
        getColumnNames(target),
        target.mode() == WriteMode.APPEND
            ? Removal.NONE
            : target.mode().keepsRows() ? Removal.SOME : Removal.ALL,
        Addition.NEW_ROWS,
        false,
        null);
  }

  static TableChange describeRowChange(Statement.ChangeRows statement, TableTarget target) {
    List<RowChange> clauses = statement.clauses();
    boolean onlyDeletes = clauses.stream().allMatch(RowChange::deletes);
    int insertCount =
        Lists.filter(clauses, clause -> clause.match() == RowChange.Match.SOURCE_ONLY).size();
    return new TableChange(
        statement.table(),
        getColumnNames(target),
        onlyDeletes && statement.condition() == null
            ? Removal.ALL
            : insertCount == clauses.size() ? Removal.NONE : Removal.SOME,
        onlyDeletes ? Addition.NONE : insertCount == 0 ? Addition.UPDATED_ROWS : Addition.NEW_ROWS,
        true,
        onlyDeletes
                && statement.source() == null
                && statement.condition() instanceof SqlCall call
                && call.getKind() == SqlKind.IN
            ? findUnfilteredTable(call.operand(1))
            : null);
  }

  String getKey() {
    return Namespace.getKey(name);
  }

  private static List<String> getColumnNames(TableTarget target) {
    return Lists.map(target.schema(), field -> field.name().toLowerCase(Locale.ROOT));
  }

  private static @Nullable String findUnfilteredTable(@Nullable SqlNode query) {
    if (query == null) {
      return null;
    }
    return switch (Objects.<Object>requireNonNullElse(Syntax.unwrap(query), query)) {
      case Syntax.TableName table -> Namespace.getKey(table.name());
      case Syntax.AliasedRelation aliased -> findUnfilteredTable(aliased.relation());
      case SqlIdentifier table -> Namespace.getKey(table);
      case SqlSelect select
          when select.getWhere() == null
              && select.getHaving() == null
              && select.getQualify() == null
              && select.getFetch() == null ->
          findUnfilteredTable(select.getFrom());
      case SqlCall call when call.getKind() == SqlKind.EXPLICIT_TABLE ->
          findUnfilteredTable(call.operand(0));
      default -> null;
    };
  }
}
