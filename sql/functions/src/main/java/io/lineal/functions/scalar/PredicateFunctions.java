package io.lineal.functions.scalar;

import static io.lineal.functions.catalog.FunctionProperties.COMPARISON;
import static io.lineal.functions.catalog.FunctionProperties.STRICT_COMPARISON;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.column.Column;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import io.lineal.functions.expression.AndOrNode;
import io.lineal.functions.expression.Comparison;
import io.lineal.functions.expression.ComparisonNode;
import io.lineal.functions.expression.Node;
import io.lineal.functions.expression.NullTestNode;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.type.TypeCoercion;
import io.lineal.functions.value.ColumnOperations;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Comparisons, three-valued logic and null tests. */
final class PredicateFunctions {
  private PredicateFunctions() {}

  static void defineFunctions(FunctionFamily family) {
    family
        .define("=(T, T) -> BOOLEAN", STRICT_COMPARISON)
        .resolveWith(PredicateFunctions::bindComparison)
        .refuseMaps()
        .addAliases("==")
        .implementNode(site -> compareArguments(site, Comparison.EQUAL, 0, 1));
    family
        .define("<>(T, T) -> BOOLEAN", STRICT_COMPARISON)
        .resolveWith(PredicateFunctions::bindComparison)
        .refuseMaps()
        .addAliases("!=")
        .implementNode(site -> compareArguments(site, Comparison.NOT_EQUAL, 0, 1));
    family
        .define("<(T, T) -> BOOLEAN", STRICT_COMPARISON)
        .resolveWith(PredicateFunctions::bindComparison)
        .refuseMaps()
        .implementNode(site -> compareArguments(site, Comparison.LESS, 0, 1));
    family
        .define("<=(T, T) -> BOOLEAN", STRICT_COMPARISON)
        .resolveWith(PredicateFunctions::bindComparison)
        .refuseMaps()
        .implementNode(site -> compareArguments(site, Comparison.LESS_OR_EQUAL, 0, 1));
    family
        .define(">(T, T) -> BOOLEAN", STRICT_COMPARISON)
        .resolveWith(PredicateFunctions::bindComparison)
        .refuseMaps()
        .implementNode(site -> compareArguments(site, Comparison.LESS, 1, 0));
    family
        .define(">=(T, T) -> BOOLEAN", STRICT_COMPARISON)
        .resolveWith(PredicateFunctions::bindComparison)
        .refuseMaps()
        .implementNode(site -> compareArguments(site, Comparison.LESS_OR_EQUAL, 1, 0));
    family
        .define("<=>(T, T) -> BOOLEAN", COMPARISON)
        .resolveWith(PredicateFunctions::bindComparison)
        .refuseMaps()
        .addAliases("equal_null")
        .acceptNulls()
        .implementKernel(
            Kernels.computeBoolean(
                row ->
                    ValueOrder.compareValues(
                            row.getSite().getType(0),
                            row.getColumn(0),
                            row.getRowIndex(),
                            row.getColumn(1),
                            row.getRowIndex())
                        == 0));
    family
        .define("between(T, T, T) -> BOOLEAN", TOTAL)
        .refuseTypes(
            types ->
                !TypeCoercion.canCompareAs(
                    types, Objects.requireNonNull(TypeCoercion.findCommonType(types))))
        .refuseMaps()
        .implementNode(PredicateFunctions::createBetween);
    family
        .define("in(T, T, T...) -> BOOLEAN", COMPARISON.with(Trait.PROPAGATES_FIRST_NULL))
        .resolveWith(PredicateFunctions::bindIn)
        .refuseMaps()
        .implementNode(InList::createNode);
    family
        .define("and(BOOLEAN, BOOLEAN...) -> BOOLEAN", COMPARISON)
        .implementNode(site -> combineConditions(true, site.nodes()));
    family
        .define("or(BOOLEAN, BOOLEAN...) -> BOOLEAN", COMPARISON)
        .implementNode(site -> combineConditions(false, site.nodes()));
    family
        .define("not(BOOLEAN) -> BOOLEAN", COMPARISON)
        .implementKernel(PredicateFunctions::negateBooleans);
    family
        .define("is_null(ANY) -> BOOLEAN", COMPARISON)
        .addAliases("isnull")
        .implementNode(site -> new NullTestNode(site.getNode(0), true));
    family
        .define("is_not_null(ANY) -> BOOLEAN", COMPARISON)
        .addAliases("isnotnull")
        .implementNode(site -> new NullTestNode(site.getNode(0), false));
  }

  /** Builds a balanced tree, which keeps the evaluation order and bounds the recursion depth. */
  static Node combineConditions(boolean isAnd, List<Node> conditions) {
    int middle = conditions.size() / 2;
    return middle == 0
        ? conditions.getFirst()
        : new AndOrNode(
            isAnd,
            combineConditions(isAnd, conditions.subList(0, middle)),
            combineConditions(isAnd, conditions.subList(middle, conditions.size())));
  }

  private static @Nullable Binding bindComparison(List<Expression> arguments) {
    DataType type =
        arguments.size() == 2
            ? TypeCoercion.findComparisonType(arguments.get(0), arguments.get(1))
            : null;
    return type == null ? null : new Binding(List.of(type, type), DataType.BOOLEAN);
  }

  private static @Nullable Binding bindIn(List<Expression> arguments) {
    List<DataType> types = arguments.stream().map(Expression::type).toList();
    DataType type = TypeCoercion.findPositionalType(types);
    // Spark widens the operands freely if their field names match, and refuses them otherwise.
    return type == null
            || arguments.size() < 2
            || (TypeCoercion.findCommonType(types) == null
                && !TypeCoercion.canCompareAs(types, type))
        ? null
        : new Binding(Collections.nCopies(arguments.size(), type), DataType.BOOLEAN);
  }

  private static Node compareArguments(CallSite site, Comparison comparison, int left, int right) {
    return new ComparisonNode(comparison, site.getType(0), site.getNode(left), site.getNode(right));
  }

  private static Node createBetween(CallSite site) {
    return site.shareArgument(
        0,
        value ->
            new AndOrNode(
                true,
                new ComparisonNode(
                    Comparison.LESS_OR_EQUAL, site.getType(0), site.getNode(1), value),
                new ComparisonNode(
                    Comparison.LESS_OR_EQUAL, site.getType(0), value, site.getNode(2))));
  }

  private static Column negateBooleans(Arguments arguments) {
    long[] values = arguments.getLongs(0);
    long[] result = new long[arguments.getRowCount()];
    for (int i = 0; i < result.length; i++) {
      result[i] = values[i] ^ 1;
    }
    return ColumnOperations.createLongs(result.length, result, arguments.getSkippedRows());
  }
}
