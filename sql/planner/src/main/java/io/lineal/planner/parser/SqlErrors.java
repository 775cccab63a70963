package io.lineal.planner.parser;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.SourcePosition;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Creates errors that name a line and column of the script. */
public final class SqlErrors {
  private static final class PositionedException extends LinealException {
    private final String problem;

    PositionedException(ErrorCode code, SourcePosition position, String problem) {
      super(code, "line " + position.line() + ", column " + position.column() + ": " + problem);
      this.problem = problem;
    }
  }

  private SqlErrors() {}

  /** Returns the message of {@code error} without its line and column. */
  public static String getProblem(LinealException error) {
    return error instanceof PositionedException positioned
        ? positioned.problem
        : String.valueOf(error.getMessage());
  }

  public static LinealException createInvalid(SqlNode node, String message) {
    return create(ErrorCode.SQL_INVALID, getPosition(node), message);
  }

  public static LinealException createUnsupported(SqlNode node, String feature) {
    return create(ErrorCode.SQL_UNSUPPORTED, getPosition(node), feature + " is not supported");
  }

  public static LinealException create(ErrorCode code, SourcePosition position, String message) {
    return new PositionedException(code, position, message);
  }

  /** Runs {@code action}, and adds the position of {@code node} to a usage error that it throws. */
  public static <T> T callAt(SqlNode node, Supplier<T> action) {
    try {
      return action.get();
    } catch (LinealException e) {
      if (e.getCode().getCategory() != ErrorCode.Category.USAGE
          || e instanceof PositionedException
          || !e.provesState(e.getCode())) {
        throw e;
      }
      throw create(e.getCode(), getPosition(node), String.valueOf(e.getMessage()));
    }
  }

  /** Like {@link #callAt}, for an action without a result. */
  public static void runAt(SqlNode node, Runnable action) {
    var _ =
        callAt(
            node,
            () -> {
              action.run();
              return node;
            });
  }

  public static SourcePosition getPosition(SqlNode node) {
    SqlParserPos position = node.getParserPosition();
    return new SourcePosition(
        position.getLineNum(),
        position.getColumnNum(),
        position.getEndLineNum(),
        position.getEndColumnNum());
  }
}
