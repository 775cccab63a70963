package io.lineal.planner.parser;

import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * Holds a {@link Syntax} record as a leaf of Calcite's tree; {@code SqlNode} has no public
 * constructor.
 */
final class SyntaxNode extends SqlDynamicParam {
  private final Syntax syntax;

  SyntaxNode(Syntax syntax, SqlParserPos position) {
    super(0, position);
    this.syntax = syntax;
  }

  Syntax getSyntax() {
    return syntax;
  }

  @Override
  public SqlKind getKind() {
    return switch (syntax) {
      case Syntax.OrderedQuery _ -> SqlKind.ORDER_BY;
      case Syntax.DataFrame _ -> SqlKind.EXPLICIT_TABLE;
      default -> SqlKind.OTHER;
    };
  }

  @Override
  public SqlNode clone(SqlParserPos position) {
    return new SyntaxNode(syntax, position);
  }
}
