package io.lineal.functions.aggregate;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.ORDER_SENSITIVE;
import static io.lineal.functions.catalog.FunctionProperties.Trait.COMBINES_WITH_ITSELF;
import static io.lineal.functions.catalog.FunctionProperties.Trait.COMBINES_WITH_SUM;
import static io.lineal.functions.catalog.FunctionProperties.Trait.IGNORES_DUPLICATES;

import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.aggregate.LongFoldAccumulator.Operation;
import io.lineal.functions.aggregate.MomentsAccumulator.Moments;
import io.lineal.functions.aggregate.PercentileAccumulator.Method;
import io.lineal.functions.catalog.AggregateFactory;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.EmptyResult;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import io.lineal.functions.type.DecimalTypes;
import io.lineal.functions.type.TypeCoercion;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The aggregates. All skip null inputs except FIRST, LAST and ANY_VALUE. */
public final class AggregateFunctions {
  private AggregateFunctions() {}

  public static FunctionFamily createFamily() {
    FunctionFamily family = new FunctionFamily("Aggregates");
    family
        .defineAggregate(
            "count(ANY...) -> BIGINT", DETERMINISTIC, EmptyResult.ZERO, COMBINES_WITH_SUM)
        .implementAggregate((binding, _) -> new CountAccumulator(binding, false));
    family
        .defineAggregate(
            "count_if(BOOLEAN) -> BIGINT", DETERMINISTIC, EmptyResult.ZERO, COMBINES_WITH_SUM)
        .implementAggregate((binding, _) -> new CountAccumulator(binding, true));
    defineSum(family, "sum", false);
    defineSum(family, "avg", true, "mean");
    defineSelections(family);
    defineStatistics(family);
    defineCollections(family);
    definePercentiles(family);
    return family;
  }

  private static void defineSum(
      FunctionFamily family, String name, boolean isAverage, String... aliases) {
    AggregateFactory exactSum =
        (binding, nullOnError) -> new ExactSumAccumulator(binding, isAverage, nullOnError);
    Trait[] traits = isAverage ? new Trait[0] : new Trait[] {COMBINES_WITH_SUM};
    String tryName = "try_" + name;
    family
        .defineAggregate(name + "(DECIMAL) -> DECIMAL", DETERMINISTIC, EmptyResult.NULL, traits)
        .addAliases(aliases)
        .addTryVariant(tryName)
        .deriveResult(
            arguments -> {
              DataType type = arguments.getFirst().type();
              return DecimalTypes.createBounded(
                  type.precision() + (isAverage ? 4 : 10), type.scale() + (isAverage ? 4 : 0));
            })
        .implementAggregate(exactSum);
    family
        .defineAggregate(
            name + "(INTEGRAL) -> " + (isAverage ? "DOUBLE" : "BIGINT"),
            DETERMINISTIC,
            EmptyResult.NULL,
            traits)
        .resolveWith(arguments -> bindIntegralSum(arguments, isAverage))
        .addTryVariant(tryName)
        .implementAggregate(exactSum);
    family
        .defineAggregate(name + "(DOUBLE) -> DOUBLE", ORDER_SENSITIVE, EmptyResult.NULL, traits)
        .addTryVariant(tryName)
        .implementAggregate((binding, _) -> new DoubleSumAccumulator(binding, isAverage));
    family
        .defineAggregate(
            name + "(INTERVAL_DAY_TIME) -> INTERVAL_DAY_TIME", DETERMINISTIC, EmptyResult.NULL)
        .resolveWith(arguments -> bindIntervalSum(arguments, isAverage))
        .addTryVariant(tryName)
        .implementAggregate(exactSum);
  }

  /** Leaves an untyped NULL to the DOUBLE overload, as Spark does. */
  private static @Nullable Binding bindIntegralSum(List<Expression> arguments, boolean isAverage) {
    DataType type = arguments.size() == 1 ? arguments.getFirst().type() : DataType.NULL;
    return type.isIntegral()
        ? new Binding(List.of(type), isAverage ? DataType.DOUBLE : DataType.BIGINT)
        : null;
  }

  /** A sum keeps the range of fields, and an average needs all of them. */
  private static @Nullable Binding bindIntervalSum(List<Expression> arguments, boolean isAverage) {
    DataType type = arguments.size() == 1 ? arguments.getFirst().type() : DataType.NULL;
    return type.kind() == TypeKind.INTERVAL_DAY_TIME
        ? new Binding(List.of(type), isAverage ? DataType.INTERVAL_DAY_TIME : type)
        : null;
  }

  private static void defineSelections(FunctionFamily family) {
    family
        .defineAggregate(
            "min(T) -> T",
            DETERMINISTIC,
            EmptyResult.NULL,
            IGNORES_DUPLICATES,
            COMBINES_WITH_ITSELF)
        .refuseMaps()
        .implementAggregate((binding, _) -> createExtremum(binding, Operation.MIN));
    family
        .defineAggregate(
            "max(T) -> T",
            DETERMINISTIC,
            EmptyResult.NULL,
            IGNORES_DUPLICATES,
            COMBINES_WITH_ITSELF)
        .refuseMaps()
        .implementAggregate((binding, _) -> createExtremum(binding, Operation.MAX));
    family
        .defineAggregate("min_by(T, ANY) -> T", ORDER_SENSITIVE, EmptyResult.NULL)
        .resolveWith(AggregateFunctions::bindValueAndKey)
        .implementAggregate((binding, _) -> new ExtremumAccumulator(binding, false));
    family
        .defineAggregate("max_by(T, ANY) -> T", ORDER_SENSITIVE, EmptyResult.NULL)
        .resolveWith(AggregateFunctions::bindValueAndKey)
        .implementAggregate((binding, _) -> new ExtremumAccumulator(binding, true));
    family
        .defineAggregate("first(T, BOOLEAN?) -> T", ORDER_SENSITIVE, EmptyResult.NULL)
        .addAliases("first_value", "any_value")
        .implementAggregate((binding, _) -> new FirstLastAccumulator(binding, false));
    family
        .defineAggregate("last(T, BOOLEAN?) -> T", ORDER_SENSITIVE, EmptyResult.NULL)
        .addAliases("last_value")
        .implementAggregate((binding, _) -> new FirstLastAccumulator(binding, true));
    defineFold(family, "bool_and(BOOLEAN) -> BOOLEAN", Operation.AND, "every");
    defineFold(family, "bool_or(BOOLEAN) -> BOOLEAN", Operation.OR, "any", "some");
    defineFold(family, "bit_and(INTEGRAL) -> INTEGRAL", Operation.AND);
    defineFold(family, "bit_or(INTEGRAL) -> INTEGRAL", Operation.OR);
    defineFold(family, "bit_xor(INTEGRAL) -> INTEGRAL", Operation.XOR);
  }

  /** The value may be a map, but not the key, because maps have no order. */
  private static @Nullable Binding bindValueAndKey(List<Expression> arguments) {
    List<DataType> types = arguments.stream().map(Expression::type).toList();
    return types.size() != 2 || TypeCoercion.containsMap(types.getLast())
        ? null
        : new Binding(types, types.getFirst());
  }

  private static void defineStatistics(FunctionFamily family) {
    defineMoments(family, "var_pop(DOUBLE)", moments -> moments.squaresX() / moments.count());
    defineMoments(
        family, "stddev_pop(DOUBLE)", moments -> Math.sqrt(moments.squaresX() / moments.count()));
    defineMoments(
        family,
        "var_samp(DOUBLE)",
        moments -> moments.count() == 1 ? null : moments.squaresX() / (moments.count() - 1),
        "variance");
    defineMoments(
        family,
        "stddev_samp(DOUBLE)",
        moments ->
            moments.count() == 1 ? null : Math.sqrt(moments.squaresX() / (moments.count() - 1)),
        "stddev",
        "std");
    defineMoments(
        family, "covar_pop(DOUBLE, DOUBLE)", moments -> moments.products() / moments.count());
    defineMoments(
        family,
        "covar_samp(DOUBLE, DOUBLE)",
        moments -> moments.count() == 1 ? null : moments.products() / (moments.count() - 1));
    defineMoments(
        family,
        "corr(DOUBLE, DOUBLE)",
        moments ->
            moments.count() == 1 || moments.squaresX() == 0 || moments.squaresY() == 0
                ? null
                : moments.products() / Math.sqrt(moments.squaresX() * moments.squaresY()));
    defineMoments(
        family,
        "regr_slope(DOUBLE, DOUBLE)",
        moments -> moments.squaresY() == 0 ? null : moments.products() / moments.squaresY());
    // The first argument of a regression, which Moments calls x, is the dependent variable.
    defineMoments(family, "regr_avgy(DOUBLE, DOUBLE)", Moments::meanX);
    defineMoments(family, "regr_avgx(DOUBLE, DOUBLE)", Moments::meanY);
    defineMoments(family, "regr_syy(DOUBLE, DOUBLE)", Moments::squaresX);
    defineMoments(family, "regr_sxx(DOUBLE, DOUBLE)", Moments::squaresY);
    defineMoments(family, "regr_sxy(DOUBLE, DOUBLE)", Moments::products);
    defineMoments(
        family,
        "regr_intercept(DOUBLE, DOUBLE)",
        moments ->
            moments.squaresY() == 0
                ? null
                : moments.meanX() - moments.products() / moments.squaresY() * moments.meanY());
    defineMoments(family, "regr_r2(DOUBLE, DOUBLE)", AggregateFunctions::computeDetermination);
    for (String name : List.of("skewness", "kurtosis")) {
      family
          .defineAggregate(name + "(DOUBLE) -> DOUBLE", ORDER_SENSITIVE, EmptyResult.NULL)
          .implementAggregate(
              (binding, _) -> new ShapeAccumulator(binding, name.equals("kurtosis")));
    }
    family
        .defineAggregate("product(DOUBLE) -> DOUBLE", ORDER_SENSITIVE, EmptyResult.NULL)
        .implementAggregate((binding, _) -> new ProductAccumulator(binding));
    family
        .defineAggregate(
            "approx_count_distinct(ANY, DOUBLE?) -> BIGINT", DETERMINISTIC, EmptyResult.ZERO)
        .implementAggregate((binding, _) -> new HyperLogLogAccumulator(binding));
  }

  private static void defineCollections(FunctionFamily family) {
    family
        .defineAggregate("collect_list(T) -> ARRAY<T>", ORDER_SENSITIVE, EmptyResult.EMPTY_ARRAY)
        .addAliases("array_agg")
        .implementAggregate((binding, _) -> new ListAccumulator(binding));
    family
        .defineAggregate("string_agg(STRING, STRING?) -> STRING", ORDER_SENSITIVE, EmptyResult.NULL)
        .addAliases("listagg")
        .refuseTypes(
            types -> types.getFirst().equals(DataType.BINARY) && !types.contains(DataType.STRING))
        .implementAggregate((binding, _) -> new ListAccumulator(binding));
    family
        .defineAggregate("string_agg(BINARY, BINARY?) -> BINARY", ORDER_SENSITIVE, EmptyResult.NULL)
        .implementAggregate((binding, _) -> new ListAccumulator(binding));
    family
        .defineAggregate("collect_set(T) -> ARRAY<T>", DETERMINISTIC, EmptyResult.EMPTY_ARRAY)
        .refuseMaps()
        .implementAggregate((binding, _) -> new DistinctValuesAccumulator(binding, false));
    family
        .defineAggregate("mode(T) -> T", DETERMINISTIC, EmptyResult.NULL)
        .refuseMaps()
        .implementAggregate((binding, _) -> new DistinctValuesAccumulator(binding, true));
  }

  private static void definePercentiles(FunctionFamily family) {
    AggregateFactory continuous =
        (binding, _) -> new PercentileAccumulator(binding, Method.CONTINUOUS);
    family
        .defineAggregate("median(DOUBLE) -> DOUBLE", DETERMINISTIC, EmptyResult.NULL)
        .implementAggregate(continuous);
    family
        .defineAggregate("percentile(DOUBLE, DOUBLE) -> DOUBLE", DETERMINISTIC, EmptyResult.NULL)
        .addAliases("percentile_cont")
        .implementAggregate(continuous);
    family
        .defineAggregate(
            "percentile(DOUBLE, ARRAY<DOUBLE>) -> ARRAY<DOUBLE>", DETERMINISTIC, EmptyResult.NULL)
        .implementAggregate(continuous);
    family
        .defineAggregate(
            "percentile_disc(DOUBLE, DOUBLE) -> DOUBLE", DETERMINISTIC, EmptyResult.NULL)
        .implementAggregate((binding, _) -> new PercentileAccumulator(binding, Method.DISCRETE));
    family
        .defineAggregate(
            "percentile_approx(T, DOUBLE or ARRAY<DOUBLE>, BIGINT?) -> T or ARRAY<T>",
            DETERMINISTIC,
            EmptyResult.NULL)
        .requireLosslessCasts(2)
        .addAliases("approx_percentile")
        .resolveWith(AggregateFunctions::bindApproximatePercentile)
        .implementAggregate((binding, _) -> new PercentileAccumulator(binding, Method.APPROXIMATE));
  }

  /** Numbers, times and intervals keep their type; anything else must convert to a double. */
  private static @Nullable Binding bindApproximatePercentile(List<Expression> arguments) {
    if (arguments.size() < 2 || arguments.size() > 3) {
      return null;
    }
    DataType input = arguments.getFirst().type();
    boolean keepsType =
        input.isNumeric()
            || (input.getLayout() == Layout.LONG
                && input.kind() != TypeKind.NULL
                && input.kind() != TypeKind.BOOLEAN);
    DataType type = keepsType ? input : DataType.DOUBLE;
    boolean isArray = arguments.get(1).type().kind() == TypeKind.ARRAY;
    List<DataType> parameters =
        List.of(
            type,
            isArray ? DataType.createArray(DataType.DOUBLE) : DataType.DOUBLE,
            DataType.BIGINT);
    return new Binding(
        parameters.subList(0, arguments.size()), isArray ? DataType.createArray(type) : type);
  }

  private static AggregateFactory.TypedAccumulator createExtremum(
      Binding binding, Operation operation) {
    return binding.resultType().getLayout() == Layout.LONG
        ? new LongFoldAccumulator(binding, operation)
        : new ExtremumAccumulator(binding, operation == Operation.MAX);
  }

  private static void defineFold(
      FunctionFamily family, String signature, Operation operation, String... aliases) {
    family
        .defineAggregate(signature, DETERMINISTIC, EmptyResult.NULL, COMBINES_WITH_ITSELF)
        .addAliases(aliases)
        .implementAggregate((binding, _) -> new LongFoldAccumulator(binding, operation));
  }

  private static @Nullable Double computeDetermination(Moments moments) {
    if (moments.squaresY() == 0) {
      return null;
    }
    return moments.squaresX() == 0
        ? 1
        : moments.products() * moments.products() / (moments.squaresX() * moments.squaresY());
  }

  private static void defineMoments(
      FunctionFamily family,
      String call,
      Function<Moments, @Nullable Double> statistic,
      String... aliases) {
    family
        .defineAggregate(call + " -> DOUBLE", ORDER_SENSITIVE, EmptyResult.NULL)
        .addAliases(aliases)
        .implementAggregate((binding, _) -> new MomentsAccumulator(binding, statistic));
  }
}
