package io.lineal.planner.parser;

import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.util.List;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** The constructs that the parser extension adds to Calcite's syntax tree. */
public sealed interface Syntax {
  record DataFrame(Frame frame) implements Syntax {}

  record Constant(Expression.Literal literal) implements Syntax {}

  record Cast(SqlNode operand, DataType type, boolean nullOnError) implements Syntax {}

  record Case(
      @Nullable SqlNode operand,
      List<SqlNode> conditions,
      List<SqlNode> results,
      @Nullable SqlNode defaultResult)
      implements Syntax {}

  /**
   * A call of a scalar, aggregate, window or table function, or a hint.
   *
   * @param name in lower case
   * @param window a window specification or the name of one
   */
  record FunctionCall(
      String name,
      List<SqlNode> arguments,
      boolean distinct,
      boolean ignoreNulls,
      @Nullable SqlNode filter,
      @Nullable SqlNode window)
      implements Syntax {
    public static FunctionCall create(String name, List<SqlNode> arguments) {
      return new FunctionCall(name, arguments, false, false, null, null);
    }

    /** Returns whether the call consists of only its name and arguments. */
    public boolean isPlain() {
      return equals(create(name, arguments));
    }
  }

  record Lambda(List<String> parameters, SqlNode body) implements Syntax {}

  record SelectItem(SqlNode expression, List<String> aliases, List<SqlNode> excludedColumns)
      implements Syntax {}

  /** The list in {@code GROUP BY keys GROUPING SETS (...)}, which adds no key to any set. */
  record DeclaredKeys(List<SqlNode> keys) implements Syntax {}

  record TableName(SqlIdentifier name, @Nullable SqlNode version, @Nullable SqlNode time)
      implements Syntax {}

  record AliasedRelation(SqlNode relation, String alias, List<String> columns) implements Syntax {}

  record Sample(SqlNode relation, SqlNode amount, boolean percent, @Nullable SqlNode seed)
      implements Syntax {}

  record LateralView(
      SqlNode input, SqlNode generator, boolean outer, @Nullable String alias, List<String> columns)
      implements Syntax {}

  /** The content of a table that CREATE TABLE defines by its columns. */
  record EmptyRelation(List<Field> fields) implements Syntax {}

  record LateralQuery(SqlNode query) implements Syntax {}

  /** PIVOT; {@code aggregates} and {@code values} are select items. */
  record Pivot(
      SqlNode relation, List<SqlNode> aggregates, SqlIdentifier column, List<SqlNode> values)
      implements Syntax {}

  /** UNPIVOT; {@code columns} are select items. */
  record Unpivot(
      SqlNode relation,
      boolean includeNulls,
      String valueColumn,
      String nameColumn,
      List<SqlNode> columns)
      implements Syntax {}

  record OrderedQuery(
      SqlNode query,
      List<SqlNode> orderBy,
      List<SqlNode> distributeBy,
      List<SqlNode> sortBy,
      @Nullable SqlNode limit,
      @Nullable SqlNode offset)
      implements Syntax {}

  /** Returns a node for a construct that a rewrite introduces in place of {@code original}. */
  static SqlNode wrap(Syntax syntax, SqlNode original) {
    return new SyntaxNode(syntax, original.getParserPosition());
  }

  /** Returns the construct that {@code node} holds, or null for one of Calcite's own nodes. */
  static @Nullable Syntax unwrap(@Nullable SqlNode node) {
    return node instanceof SyntaxNode wrapper ? wrapper.getSyntax() : null;
  }

  /** Returns the names in a list of simple identifiers, which may be absent. */
  static List<String> getNames(@Nullable List<SqlNode> identifiers) {
    return identifiers == null
        ? List.of()
        : identifiers.stream().map(node -> ((SqlIdentifier) node).getSimple()).toList();
  }
}
