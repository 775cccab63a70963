package io.lineal.functions.cast;

import io.lineal.core.column.ConstantColumn;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.text.ValueFormatter;
import io.lineal.core.text.ValueParser;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.expression.Node;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.KernelNode;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.kernel.Slice;
import io.lineal.functions.type.TypeCoercion;
import java.util.List;

/** CAST and TRY_CAST between any types that {@link TypeCoercion#canCast} permits. */
public final class Casts {
  private Casts() {}

  public static Node createNode(CallSite site) {
    DataType source = site.getType(0);
    DataType target = site.resultType();
    // Only the planner casts to the type NULL, to restore values that it has stored as strings.
    if (!TypeCoercion.canCast(source, target) && !containsNullType(target)) {
      throw new LinealException(ErrorCode.SQL_INVALID, "Cannot cast " + source + " to " + target);
    }
    if (source.kind() == TypeKind.NULL || target.kind() == TypeKind.NULL) {
      // The operand can be a call such as raise_error, so it is evaluated despite its known value.
      Node operand = site.getNode(0);
      return frame -> ConstantColumn.createNulls(target, operand.evaluate(frame).rowCount());
    }
    return hasSameRepresentation(source, target)
        ? site.getNode(0)
        : new KernelNode(site, createKernel(site), false);
  }

  /** Returns a cast within the implementation of the function at {@code site}. */
  public static Node castNode(CallSite site, Node value, DataType source, DataType target) {
    List<Expression> argument = List.of(new Expression.ColumnReference(0, source));
    return createNode(
        new CallSite(
            "cast",
            argument,
            List.of(value),
            target,
            site.environment(),
            site.nullOnError(),
            site.context()));
  }

  private static boolean containsNullType(DataType type) {
    return type.kind() == TypeKind.NULL
        || type.children().stream().anyMatch(field -> containsNullType(field.type()));
  }

  private static boolean hasSameRepresentation(DataType source, DataType target) {
    if (source.equals(target)
        || (source.getLayout() == Layout.BYTES && target.getLayout() == Layout.BYTES)) {
      return true;
    }
    return switch (source.kind()) {
      case BOOLEAN -> target.isIntegral();
      case INTERVAL_DAY_TIME, INTERVAL_YEAR_MONTH -> target.kind() == source.kind();
      case FLOAT -> target.kind() == TypeKind.DOUBLE;
      case DECIMAL ->
          target.scale() == source.scale()
              && target.precision() > source.precision()
              && target.getLayout() == source.getLayout();
      default ->
          source.isIntegral()
              && target.isIntegral()
              && TypeCoercion.getBitCount(source) < TypeCoercion.getBitCount(target);
    };
  }

  private static Kernel createKernel(CallSite site) {
    DataType source = site.getType(0);
    DataType target = site.resultType();
    if (target.kind() == TypeKind.STRING) {
      ValueFormatter formatter = ValueFormatter.create(source, site.environment().timeZone());
      return Kernels.computeBytes(
          (row, output) -> formatter.appendValue(row.getColumn(0), row.getRowIndex(), output));
    }
    if (source.kind() == TypeKind.STRING) {
      return createParser(site);
    }
    if (TypeCoercion.isInterval(source)) {
      return IntervalCasts.createKernel(site);
    }
    if (TypeCoercion.isNested(source)) {
      return NestedCasts.createKernel(site);
    }
    return TypeCoercion.isDateTime(source) && TypeCoercion.isDateTime(target)
        ? createDateTimeCast(source.kind(), target.kind())
        : NumericCasts.createKernel(site);
  }

  private static Kernel createParser(CallSite site) {
    Long namedTime = NamedTimes.findValue(site);
    if (namedTime != null) {
      return Kernels.computeLong(_ -> namedTime);
    }
    ValueParser parser =
        ValueParser.createForJob(
            site.resultType(),
            site.environment().timeZone(),
            site.environment().submitTimeMicros());
    return Kernels.buildColumn(
        (row, output) -> {
          Slice text = row.getSlice(0);
          if (!parser.appendValue(text.bytes, text.start, text.end, output)
              && !site.nullOnError()) {
            throw RowErrors.createError(
                ErrorCode.INVALID_CAST,
                "the text is not a valid "
                    + site.resultType()
                    + ". Use TRY_CAST to get NULL instead");
          }
        });
  }

  private static Kernel createDateTimeCast(TypeKind source, TypeKind target) {
    return Kernels.computeLong(
        row -> {
          long localMicros =
              switch (source) {
                case DATE -> Math.multiplyExact(row.getLong(0), Dates.MICROS_PER_DAY);
                case TIMESTAMP -> row.getZone().toLocal(row.getLong(0));
                default -> row.getLong(0);
              };
          return switch (target) {
            case DATE -> Dates.toEpochDay(localMicros);
            case TIMESTAMP -> row.getZone().toInstant(localMicros);
            default -> localMicros;
          };
        });
  }
}
