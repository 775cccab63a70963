package io.lineal.functions.cast;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Expression;
import io.lineal.functions.expression.Node;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.KernelNode;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.Slice;
import java.util.Objects;

/** The implicit casts of INSERT: {@code cast(value, columnDescription [, maxLength])}. */
public final class ColumnCasts {
  private ColumnCasts() {}

  public static Node createNode(CallSite site) {
    String column = getLiteral(site, 1);
    if (site.getArgumentCount() > 2) {
      return createLengthCheck(site, column, Integer.parseInt(getLiteral(site, 2)));
    }
    // The value is evaluated first, so that its own errors are not attributed to the cast.
    return site.shareArgument(
        0,
        value -> {
          Node cast = Casts.castNode(site, value, site.getType(0), site.resultType());
          return frame -> {
            try {
              return cast.evaluate(frame);
            } catch (LinealException e) {
              throw new LinealException(
                  e.getCode(), "Cannot store a value in " + column + ": " + e.getMessage(), e);
            }
          };
        });
  }

  /** As in Spark, trailing spaces do not count. */
  private static Node createLengthCheck(CallSite site, String column, int maxLength) {
    return new KernelNode(
        site,
        Kernels.computeBytes(
            (row, output) -> {
              Slice text = row.getSlice(0);
              int length = 0;
              for (int i = text.start; i < text.end; i++) {
                boolean isContinuationByte = (text.bytes[i] & 0xC0) == 0x80;
                if (!isContinuationByte && ++length > maxLength && text.bytes[i] != ' ') {
                  throw new LinealException(
                      ErrorCode.INVALID_CAST,
                      "Cannot store a value in %s: the string is longer than VARCHAR(%d) allows"
                          .formatted(column, maxLength));
                }
              }
              output.appendBytes(text.bytes, text.start, text.end);
            }),
        false);
  }

  private static String getLiteral(CallSite site, int argument) {
    return Objects.requireNonNull(((Expression.Literal) site.arguments().get(argument)).value());
  }
}
