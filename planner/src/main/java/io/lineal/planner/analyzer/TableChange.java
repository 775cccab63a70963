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
 * @param matchedKey the table {@code t} of {@code DELETE ... WHERE k IN (SELECT k FROM t)}, or of
 *     the same deletion by EXISTS or MERGE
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
        onlyDeletes ? findMatchedTable(statement) : null);
  }

  String getKey() {
    return Namespace.getKey(name);
  }

  private static List<String> getColumnNames(TableTarget target) {
    return Lists.map(target.schema(), field -> field.name().toLowerCase(Locale.ROOT));
  }

  private static @Nullable String findMatchedTable(Statement.ChangeRows statement) {
    if (!(statement.condition() instanceof SqlCall call)) {
      return null;
    }
    if (statement.source() != null) {
      RowChange first = statement.clauses().getFirst();
      return first.match() == RowChange.Match.BOTH && first.condition() == null && equatesKeys(call)
          ? findUnfilteredTable(statement.source())
          : null;
    }
    return switch (call.getKind()) {
      case IN ->
          call.operand(1) instanceof SqlSelect select && !selectsKeys(select, call.operand(0))
              ? null
              : findUnfilteredTable(call.operand(1));
      case EXISTS ->
          call.operand(0) instanceof SqlSelect select
                  && equatesKeys(select.getWhere())
                  && filtersOnlyByWhere(select)
              ? findUnfilteredTable(select.getFrom())
              : null;
      default -> null;
    };
  }

  private static boolean selectsKeys(SqlSelect select, SqlNode keys) {
    List<SqlNode> items =
        Lists.map(
            select.getSelectList(),
            node ->
                Syntax.unwrap(node) instanceof Syntax.SelectItem item ? item.expression() : node);
    List<String> selectedNames = getIdentifierNames(items);
    List<SqlNode> keyList =
        keys instanceof SqlCall row && row.getKind() == SqlKind.ROW
            ? row.getOperandList()
            : List.of(keys);
    return (items.getFirst() instanceof SqlIdentifier item && item.isStar())
        || (selectedNames.size() == keyList.size()
            && selectedNames.equals(getIdentifierNames(keyList)));
  }

  /** Returns whether {@code condition} only equates columns with those of the same name. */
  private static boolean equatesKeys(@Nullable SqlNode condition) {
    if (!(condition instanceof SqlCall call)) {
      return false;
    }
    List<String> names = getIdentifierNames(call.getOperandList());
    return switch (call.getKind()) {
      case AND -> call.getOperandList().stream().allMatch(TableChange::equatesKeys);
      case EQUALS -> names.size() == 2 && names.getFirst().equals(names.getLast());
      default -> false;
    };
  }

  private static List<String> getIdentifierNames(List<SqlNode> nodes) {
    return Lists.map(
        Lists.filter(nodes, SqlIdentifier.class::isInstance),
        node -> ((SqlIdentifier) node).names.getLast().toLowerCase(Locale.ROOT));
  }

  private static boolean filtersOnlyByWhere(SqlSelect select) {
    return select.getHaving() == null && select.getQualify() == null && select.getFetch() == null;
  }

  private static @Nullable String findUnfilteredTable(@Nullable SqlNode query) {
    if (query == null) {
      return null;
    }
    return switch (Objects.<Object>requireNonNullElse(Syntax.unwrap(query), query)) {
      case Syntax.TableName table -> Namespace.getKey(table.name());
      case Syntax.AliasedRelation aliased -> findUnfilteredTable(aliased.relation());
      case SqlIdentifier table -> Namespace.getKey(table);
      case SqlSelect select when select.getWhere() == null && filtersOnlyByWhere(select) ->
          findUnfilteredTable(select.getFrom());
      case SqlCall call when call.getKind() == SqlKind.EXPLICIT_TABLE ->
          findUnfilteredTable(call.operand(0));
      default -> null;
    };
  }
}
