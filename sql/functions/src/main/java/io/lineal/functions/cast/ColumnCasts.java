package io.lineal.functions.cast;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.functions.expression.Node;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.KernelNode;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.Slice;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/**
 * The implicit casts of INSERT: {@code cast(value, columnDescription [, limit])}. The limit is the
 * length of a VARCHAR, or TRUE for a partition column of a table created with USING parquet.
 */
public final class ColumnCasts {
  private static final byte[] NULL_DIRECTORY_VALUE =
      "__HIVE_DEFAULT_PARTITION__".getBytes(StandardCharsets.UTF_8);

  private ColumnCasts() {}

  public static Node createNode(CallSite site) {
    String column = getLiteral(site, 1);
    if (site.getArgumentCount() > 2) {
      return site.getType(2).equals(DataType.BOOLEAN)
          ? new KernelNode(site, createPartitionCheck(site.resultType(), column), false)
          : createLengthCheck(site, column, Integer.parseInt(getLiteral(site, 2)));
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

  /** Rejects the values that Spark's partition directories change, and that Iceberg would keep. */
  private static Kernel createPartitionCheck(DataType type, String column) {
    if (type.equals(DataType.TIMESTAMP)) {
      return Kernels.computeLong(
          row -> {
            long instant = row.getLong(0);
            if (row.getZone().toInstant(row.getZone().toLocal(instant)) != instant) {
              throw createPartitionError(
                  column,
                  "the second occurrence of a repeated local time as the first",
                  "Set time_zone=UTC");
            }
            return instant;
          });
    }
    return Kernels.computeBytes(
        (row, output) -> {
          Slice text = row.getSlice(0);
          if (text.start == text.end
              || Arrays.equals(
                  text.bytes,
                  text.start,
                  text.end,
                  NULL_DIRECTORY_VALUE,
                  0,
                  NULL_DIRECTORY_VALUE.length)) {
            throw createPartitionError(
                column, "'' and '__HIVE_DEFAULT_PARTITION__' as NULL", "Use NULLIF");
          }
          output.appendBytes(text.bytes, text.start, text.end);
        });
  }

  private static LinealException createPartitionError(String column, String change, String remedy) {
    return new LinealException(
        ErrorCode.INVALID_CAST,
        "Cannot store a value in partition %s: with USING parquet, Spark stores %s. %s, or create the table with USING iceberg to keep the value"
            .formatted(column, change, remedy));
  }

  private static String getLiteral(CallSite site, int argument) {
    return Objects.requireNonNull(((Expression.Literal) site.arguments().get(argument)).value());
  }
}
