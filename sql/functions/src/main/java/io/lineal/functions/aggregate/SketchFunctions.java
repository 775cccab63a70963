package io.lineal.functions.aggregate;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.ORDER_SENSITIVE;
import static io.lineal.core.plan.Determinism.RANDOM;
import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;
import static io.lineal.functions.catalog.FunctionProperties.VOLATILE;

import io.lineal.core.plan.Determinism;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.EmptyResult;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.FunctionProperties;
import io.lineal.functions.catalog.Overload;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.RowErrors;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.datasketches.common.SketchesException;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.kll.KllDoublesSketch;
import org.apache.datasketches.kll.KllFloatsSketch;
import org.apache.datasketches.kll.KllLongsSketch;
import org.apache.datasketches.kll.KllSketch;
import org.apache.datasketches.theta.ThetaSetOperation;
import org.jspecify.annotations.Nullable;

/** Bitmaps, and the HLL, Theta and KLL sketches of Apache DataSketches, as BINARY values. */
public final class SketchFunctions {
  private final FunctionFamily family = new FunctionFamily("Sketch functions");

  private SketchFunctions() {}

  public static FunctionFamily createFamily() {
    SketchFunctions functions = new SketchFunctions();
    functions.defineBitmaps();
    functions.defineDistinctCounts();
    functions.defineKll(
        "BIGINT",
        Sketch::createKllLongs,
        KllLongsSketch::heapify,
        (sketch, rank) -> sketch.getQuantile(rank),
        (sketch, value) -> sketch.getRank((Long) value));
    functions.defineKll(
        "FLOAT",
        Sketch::createKllFloats,
        KllFloatsSketch::heapify,
        (sketch, rank) -> sketch.getQuantile(rank),
        (sketch, value) -> sketch.getRank(((Double) value).floatValue()));
    functions.defineKll(
        "DOUBLE",
        Sketch::createKllDoubles,
        KllDoublesSketch::heapify,
        (sketch, rank) -> sketch.getQuantile(rank),
        (sketch, value) -> sketch.getRank((Double) value));
    return functions.family;
  }

  private void defineBitmaps() {
    defineAggregate(
        "bitmap_construct_agg(BIGINT)", DETERMINISTIC, _ -> Sketch.createBitmapBuilder(), false);
    defineAggregate(
        "bitmap_or_agg(BINARY)", DETERMINISTIC, _ -> Sketch.createBitmapCombiner(false), true);
    defineAggregate(
        "bitmap_and_agg(BINARY)", DETERMINISTIC, _ -> Sketch.createBitmapCombiner(true), true);
    defineScalar(
        "bitmap_count(BINARY) -> BIGINT",
        TOTAL,
        row -> BitSet.valueOf(getBytes(row, 0)).cardinality());
  }

  private void defineDistinctCounts() {
    for (String type : List.of("BIGINT", "STRING", "BINARY")) {
      defineAggregate(
              "hll_sketch_agg(" + type + ", INT?)", ORDER_SENSITIVE, Sketch::createHll, false)
          .requireLosslessCasts(0);
    }
    defineAggregate(
        "hll_union_agg(BINARY, BOOLEAN?)", ORDER_SENSITIVE, Sketch::createHllUnion, true);
    defineScalar(
        "hll_union(BINARY, BINARY, BOOLEAN?) -> BINARY",
        FALLIBLE,
        row -> mergePair(row, Sketch::createHllUnion));
    defineScalar(
        "hll_sketch_estimate(BINARY) -> BIGINT",
        FALLIBLE,
        row -> Math.round(HllSketch.heapify(getBytes(row, 0)).getEstimate()));
    for (String type : List.of("BIGINT", "DOUBLE", "STRING", "BINARY")) {
      defineAggregate(
              "theta_sketch_agg(" + type + ", INT?)", ORDER_SENSITIVE, Sketch::createTheta, false)
          .requireLosslessCasts(0);
    }
    defineAggregate("theta_union_agg(BINARY, INT?)", ORDER_SENSITIVE, Sketch::createTheta, true);
    defineAggregate(
        "theta_intersection_agg(BINARY)",
        ORDER_SENSITIVE,
        _ -> Sketch.createThetaIntersection(),
        true);
    defineScalar(
        "theta_union(BINARY, BINARY, INT?) -> BINARY",
        FALLIBLE,
        row -> mergePair(row, Sketch::createTheta));
    defineScalar(
        "theta_intersection(BINARY, BINARY) -> BINARY",
        FALLIBLE,
        row -> mergePair(row, _ -> Sketch.createThetaIntersection()));
    defineScalar(
        "theta_difference(BINARY, BINARY) -> BINARY",
        FALLIBLE,
        row ->
            ThetaSetOperation.builder()
                .buildANotB()
                .aNotB(Sketch.decodeTheta(getBytes(row, 0)), Sketch.decodeTheta(getBytes(row, 1)))
                .toByteArray());
    defineScalar(
        "theta_sketch_estimate(BINARY) -> BIGINT",
        FALLIBLE,
        row -> Math.round(Sketch.decodeTheta(getBytes(row, 0)).getEstimate()));
  }

  /** A KLL sketch discards items by a random choice. */
  private <S extends KllSketch> void defineKll(
      String type,
      Function<@Nullable Object, Sketch> factory,
      Function<MemorySegment, S> decoder,
      BiFunction<S, Double, Object> quantile,
      BiFunction<S, Object, Double> rank) {
    String suffix = "_" + type.toLowerCase(Locale.ROOT);
    Function<Arguments, S> first = row -> decoder.apply(MemorySegment.ofArray(getBytes(row, 0)));
    Function<@Nullable Object, Sketch> deferred = size -> Sketch.createDeferredKll(size, factory);
    defineAggregate("kll_sketch_agg%s(%s, INT?)".formatted(suffix, type), RANDOM, deferred, false)
        .requireLosslessCasts(0);
    defineAggregate("kll_merge_agg%s(BINARY, INT?)".formatted(suffix), RANDOM, deferred, true);
    defineScalar(
        "kll_sketch_merge%s(BINARY, BINARY) -> BINARY".formatted(suffix),
        VOLATILE,
        row -> mergePair(row, _ -> factory.apply((long) first.apply(row).getK())));
    defineScalar(
        "kll_sketch_get_n%s(BINARY) -> BIGINT".formatted(suffix),
        FALLIBLE,
        row -> first.apply(row).getN());
    defineScalar(
        "kll_sketch_to_string%s(BINARY) -> STRING".formatted(suffix),
        FALLIBLE,
        row -> first.apply(row).toString());
    defineScalar(
        "kll_sketch_get_quantile%s(BINARY, DOUBLE) -> %s".formatted(suffix, type),
        FALLIBLE,
        row -> quantile.apply(first.apply(row), row.getDouble(1)));
    defineScalar(
        "kll_sketch_get_rank%s(BINARY, %s) -> DOUBLE".formatted(suffix, type),
        FALLIBLE,
        row -> rank.apply(first.apply(row), Objects.requireNonNull(row.getValue(1))));
  }

  private Overload defineAggregate(
      String call,
      Determinism determinism,
      Function<@Nullable Object, Sketch> factory,
      boolean readsSketches) {
    Overload overload = family.defineAggregate(call + " -> BINARY", determinism, EmptyResult.NULL);
    overload.implementAggregate(
        (binding, _) -> new SketchAccumulator(binding, factory, readsSketches));
    return overload;
  }

  private void defineScalar(
      String signature, FunctionProperties properties, Function<Arguments, Object> function) {
    family
        .defineObject(
            signature,
            properties,
            row -> {
              try {
                return function.apply(row);
              } catch (SketchesException | IndexOutOfBoundsException e) {
                throw RowErrors.createInvalidArgument("the sketch is invalid: " + e.getMessage());
              }
            })
        .requireLosslessCasts(2)
        .refuseTypes(types -> types.contains(DataType.STRING));
  }

  private static byte[] mergePair(Arguments row, Function<@Nullable Object, Sketch> factory) {
    Sketch sketch = factory.apply(row.getArgumentCount() > 2 ? row.getValue(2) : null);
    sketch.merger().accept(getBytes(row, 0));
    sketch.merger().accept(getBytes(row, 1));
    return sketch.encoder().get();
  }

  private static byte[] getBytes(Arguments row, int argument) {
    return row.getSlice(argument).copyBytes();
  }
}
