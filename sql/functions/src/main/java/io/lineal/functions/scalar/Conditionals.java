package io.lineal.functions.scalar;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.Determinism;
import io.lineal.core.type.DataType;
import io.lineal.core.type.IntervalField;
import io.lineal.functions.cast.Casts;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.FunctionProperties;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import io.lineal.functions.expression.CaseNode;
import io.lineal.functions.expression.CoalesceNode;
import io.lineal.functions.expression.Comparison;
import io.lineal.functions.expression.ComparisonNode;
import io.lineal.functions.expression.ConstantNode;
import io.lineal.functions.expression.Node;
import io.lineal.functions.expression.NullTestNode;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.type.TypeCoercion;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Forms that choose among their arguments. Each evaluates an argument at most once per row. */
final class Conditionals {
  private static final Expression ZERO = new Expression.Literal("0", DataType.INT);

  private static final FunctionProperties ASSERTION =
      FunctionProperties.createFallible(Determinism.RANDOM).with(Trait.ASSERTS);

  private Conditionals() {}

  static void defineFunctions(FunctionFamily family) {
    family
        .define("case(BOOLEAN, T, ..., T) -> T", TOTAL)
        .resolveWith(Conditionals::bindCase)
        .implementNode(site -> new CaseNode(site.nodes(), site.resultType()));
    family
        .define("if(BOOLEAN, T, T) -> T", TOTAL)
        .requireLosslessCasts(0)
        .addAliases("iff")
        .implementNode(site -> new CaseNode(site.nodes(), site.resultType()));
    family
        .define("coalesce(T, T...) -> T", TOTAL)
        .addAliases("nvl", "ifnull")
        .implementNode(Conditionals::createCoalesce);
    family
        .define("nvl2(ANY, T, T) -> T", TOTAL)
        .implementNode(
            site ->
                new CaseNode(
                    List.of(
                        new NullTestNode(site.getNode(0), false), site.getNode(1), site.getNode(2)),
                    site.resultType()));
    family
        .define("nullif(T, T) -> ANY", FALLIBLE.with(Trait.PROPAGATES_FIRST_NULL))
        .resolveWith(Conditionals::bindNullIf)
        .refuseMaps()
        .implementNode(site -> createNullIf(site, site.getNode(1), site.getType(1)));
    family
        .define("nullifzero(ANY) -> ANY", FALLIBLE)
        .resolveWith(Conditionals::bindNullIfZero)
        .implementNode(
            site -> {
              DataType common =
                  Objects.requireNonNull(
                      TypeCoercion.findComparisonType(site.arguments().getFirst(), ZERO));
              return createNullIf(site, createZero(common), common);
            });
    family
        .define("zeroifnull(NUMERIC) -> NUMERIC", TOTAL)
        .resolveWith(Conditionals::bindZeroIfNull)
        .implementNode(
            site ->
                new CoalesceNode(
                    site.getNode(0), createZero(site.resultType()), site.resultType()));
    defineExtremum(family, "greatest", 1);
    defineExtremum(family, "least", -1);
    family
        .define("typeof(ANY) -> STRING", TOTAL)
        .implementNode(
            site ->
                new ConstantNode(
                    _ ->
                        JavaValues.createColumn(
                            DataType.STRING, List.of(formatType(site.getType(0))))));
    family
        .define("assert_true(BOOLEAN, STRING?) -> NULL", ASSERTION)
        .requireLosslessCasts(0)
        .deriveResult(_ -> DataType.NULL)
        .acceptNulls()
        .implementKernel(
            Kernels.computeLong(
                row -> {
                  if (row.getLong(0) == 0) {
                    throw RowErrors.createInvalidArgument("the condition is not true");
                  }
                  return row.setNullResult();
                }));
    family
        .define("raise_error(STRING) -> NULL", ASSERTION)
        .deriveResult(_ -> DataType.NULL)
        .acceptNulls()
        .implementKernel(
            Kernels.computeLong(
                _ -> {
                  throw RowErrors.createInvalidArgument("the query raised this error");
                }));
  }

  private static @Nullable Binding bindCase(List<Expression> arguments) {
    int count = arguments.size();
    IntPredicate isResult = i -> i % 2 == 1 || i == count - 1;
    DataType resultType =
        TypeCoercion.findCommonType(
            IntStream.range(0, count)
                .filter(isResult)
                .mapToObj(i -> arguments.get(i).type())
                .toList());
    if (resultType == null || count % 2 == 0) {
      return null;
    }
    return new Binding(
        IntStream.range(0, count)
            .mapToObj(i -> isResult.test(i) ? resultType : DataType.BOOLEAN)
            .toList(),
        resultType);
  }

  private static Node createCoalesce(CallSite site) {
    Node node = site.nodes().getLast();
    for (int i = site.getArgumentCount() - 2; i >= 0; i--) {
      node = new CoalesceNode(site.getNode(i), node, site.resultType());
    }
    return node;
  }

  /** The values are compared in their common type, but the result keeps the first one's type. */
  private static @Nullable Binding bindNullIf(List<Expression> arguments) {
    DataType common =
        arguments.size() == 2
            ? TypeCoercion.findComparisonType(arguments.get(0), arguments.get(1))
            : null;
    return common == null
        ? null
        : new Binding(List.of(arguments.getFirst().type(), common), arguments.getFirst().type());
  }

  private static @Nullable Binding bindNullIfZero(List<Expression> arguments) {
    return arguments.size() == 1
            && TypeCoercion.findComparisonType(arguments.getFirst(), ZERO) != null
        ? new Binding(List.of(arguments.getFirst().type()), arguments.getFirst().type())
        : null;
  }

  /** The types are those of {@code coalesce(value, 0)}. */
  private static @Nullable Binding bindZeroIfNull(List<Expression> arguments) {
    DataType type =
        arguments.size() == 1
            ? TypeCoercion.findCommonType(arguments.getFirst().type(), DataType.INT)
            : null;
    return type == null ? null : new Binding(List.of(type), type);
  }

  private static void defineExtremum(FunctionFamily family, String name, int sign) {
    family
        .define(name + "(T, T, T...) -> T", TOTAL)
        .resolveWith(Conditionals::bindExtremum)
        .refuseMaps()
        .acceptNulls()
        .implementKernel(createExtremum(sign));
  }

  /** Strings and numbers have different orders, so they do not mix. */
  private static @Nullable Binding bindExtremum(List<Expression> arguments) {
    DataType type =
        TypeCoercion.findCommonTypeWithoutParsing(
            arguments.stream().map(Expression::type).toList());
    return type == null || arguments.size() < 2
        ? null
        : new Binding(Collections.nCopies(arguments.size(), type), type);
  }

  private static Node createNullIf(CallSite site, Node other, DataType commonType) {
    DataType type = site.resultType();
    Node nullValue = new ConstantNode(_ -> ConstantColumn.createNulls(type, 1));
    return site.shareArgument(
        0,
        value ->
            new CaseNode(
                List.of(
                    new ComparisonNode(
                        Comparison.EQUAL,
                        commonType,
                        Casts.castNode(site, value, type, commonType),
                        other),
                    nullValue,
                    value),
                type));
  }

  private static Node createZero(DataType type) {
    return new ConstantNode(_ -> JavaValues.createColumn(type, List.of(BigDecimal.ZERO)));
  }

  private static Kernel createExtremum(int sign) {
    return Kernels.buildColumn(
        (row, output) -> {
          int index = row.getRowIndex();
          FlatColumn best = row.getColumn(0);
          for (int i = 1; i < row.getArgumentCount(); i++) {
            if (!row.isNull(i)
                && (best.isNull(index)
                    || sign
                            * ValueOrder.compareValues(
                                row.getSite().resultType(), row.getColumn(i), index, best, index)
                        > 0)) {
              best = row.getColumn(i);
            }
          }
          output.appendRow(best, index);
        });
  }

  private static String formatType(DataType type) {
    return switch (type.kind()) {
      case NULL -> "void";
      case ARRAY -> "array<" + formatType(type.getElementType()) + ">";
      case MAP ->
          "map<" + formatType(type.getKeyType()) + "," + formatType(type.getValueType()) + ">";
      case STRUCT ->
          type.children().stream()
              .map(field -> field.name() + ":" + formatType(field.type()))
              .collect(Collectors.joining(",", "struct<", ">"));
      case INTERVAL_DAY_TIME, INTERVAL_YEAR_MONTH ->
          "interval " + IntervalField.formatRange(type).toLowerCase(Locale.ROOT);
      default -> type.toString().toLowerCase(Locale.ROOT);
    };
  }
}
