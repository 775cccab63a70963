package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.parser.Frame;
import io.lineal.planner.parser.Syntax;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * A dotted name without its table qualifiers: a column, and then fields or map keys. It gives the
 * types that a column's name depends on, without the side effects of analyzing the expression.
 *
 * @param columnType null if the first name is no column of the scope
 */
record ColumnPath(List<String> names, @Nullable DataType columnType) {
  static ColumnPath resolveName(Scope scope, SqlIdentifier name) {
    List<String> names = name.names;
    String qualifier = null;
    while (names.size() > 1
        && (Frame.isStepId(names.getFirst())
            || !scope.listMatches(names.getFirst(), names.get(1)).isEmpty())) {
      qualifier = names.getFirst();
      names = names.subList(1, names.size());
    }
    var matches = scope.listMatches(qualifier, names.getFirst());
    return new ColumnPath(names, matches.isEmpty() ? null : matches.getFirst().column().type());
  }

  /** Returns the type of a chain of accesses, such as {@code a[0].m}, or null for other nodes. */
  static @Nullable DataType findType(Scope scope, SqlNode node) {
    if (node instanceof SqlIdentifier name) {
      ColumnPath path = resolveName(scope, name);
      return path.findType(path.names.size());
    }
    if (!(node instanceof SqlCall access)
        || (access.getKind() != SqlKind.ITEM && access.getKind() != SqlKind.DOT)) {
      return null;
    }
    SqlNode key = access.operand(1);
    String name = access.getKind() == SqlKind.DOT ? key.toString() : null;
    if (Syntax.unwrap(key) instanceof Syntax.Constant(Literal literal)
        && literal.type().equals(DataType.STRING)) {
      name = String.valueOf(literal.value());
    }
    return findMemberType(findType(scope, access.operand(0)), name);
  }

  /** Returns the type of the first {@code nameCount} names. */
  @Nullable DataType findType(int nameCount) {
    DataType type = columnType;
    for (String name : names.subList(1, nameCount)) {
      type = findMemberType(type, name);
    }
    return type;
  }

  /** Spark gives {@code df["s.f"]} the alias {@code f}, so that it is named like a column. */
  static boolean isFrameColumn(SqlNode node) {
    return node instanceof SqlIdentifier name && Frame.isStepId(name.names.getFirst());
  }

  static boolean isMap(@Nullable DataType type) {
    return type != null && type.kind() == TypeKind.MAP;
  }

  /** A null {@code name} stands for an index or a computed key. */
  private static @Nullable DataType findMemberType(@Nullable DataType type, @Nullable String name) {
    if (type == null) {
      return null;
    }
    return switch (type.kind()) {
      case MAP -> type.getValueType();
      case ARRAY -> {
        DataType member =
            name == null ? type.getElementType() : findMemberType(type.getElementType(), name);
        yield name == null || member == null ? member : DataType.createArray(member);
      }
      default ->
          type.children().stream()
              .filter(field -> field.name().equalsIgnoreCase(name))
              .map(field -> field.type())
              .findFirst()
              .orElse(null);
    };
  }
}
