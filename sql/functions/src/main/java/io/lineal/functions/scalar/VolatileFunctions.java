package io.lineal.functions.scalar;

import static io.lineal.functions.catalog.FunctionProperties.VOLATILE;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.expression.ConstantNode;
import io.lineal.functions.expression.EvaluationFrame;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.value.ColumnOperations;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/** Functions whose value differs between calls or between runs. */
public final class VolatileFunctions {
  private VolatileFunctions() {}

  public static FunctionFamily createFamily() {
    FunctionFamily family = new FunctionFamily("Volatile functions");
    family
        .define("rand() -> DOUBLE", VOLATILE)
        .addAliases("random")
        .implementNode(_ -> VolatileFunctions::drawUniform);
    family
        .define("randn() -> DOUBLE", VOLATILE)
        .implementKernel(Kernels.computeDouble(_ -> ThreadLocalRandom.current().nextGaussian()));
    // The planner replaces the constant seed by a hash of the seed and the row.
    family
        .define("rand(BIGINT) -> DOUBLE", VOLATILE)
        .requireLosslessCasts(0)
        .addAliases("random")
        .implementKernel(
            Kernels.computeDouble(row -> new SplittableRandom(row.getLong(0)).nextDouble()));
    family
        .define("randn(BIGINT) -> DOUBLE", VOLATILE)
        .requireLosslessCasts(0)
        .implementKernel(
            Kernels.computeDouble(row -> new SplittableRandom(row.getLong(0)).nextGaussian()));
    family.define("uuid() -> STRING", VOLATILE).implementPerCall(_ -> createUuidKernel());
    // The planner derives uuid(seed) from two seeded draws and a hash of the row.
    family
        .define("uuid(DOUBLE, DOUBLE, BIGINT) -> STRING", VOLATILE)
        .implementKernel(
            Kernels.computeBytes(
                (row, output) ->
                    output.appendString(
                        formatUuid(
                            mixBits(row.getDouble(0), row.getLong(2)),
                            mixBits(row.getDouble(1), ~row.getLong(2))))));
    family
        .define("stage_attempt_id() -> BIGINT", VOLATILE)
        .implementNode(
            site ->
                new ConstantNode(
                    _ -> ColumnOperations.createConstant(site.environment().stageAttemptId(), 1)));
    family.defineLong(
        "spark_partition_id() -> INT",
        VOLATILE,
        row -> row.getSite().environment().taskIndex().get());
    family
        .define("monotonically_increasing_id() -> BIGINT", VOLATILE)
        .implementNode(
            site ->
                frame -> {
                  long firstId = site.environment().nextRowId().getAndAdd(frame.getRowCount());
                  return new LongColumn(
                      frame.getRowCount(),
                      LongStream.range(firstId, firstId + frame.getRowCount()).toArray(),
                      null);
                });
    return family;
  }

  private static Column drawUniform(EvaluationFrame frame) {
    // A generator in a local variable keeps its state in a register.
    SplittableRandom random = new SplittableRandom(ThreadLocalRandom.current().nextLong());
    long[] values = new long[frame.getRowCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = Double.doubleToRawLongBits(random.nextDouble());
    }
    return new LongColumn(values.length, values, null);
  }

  /** Two independently seeded generators give 128 bits of state, so workers do not collide. */
  private static Kernel createUuidKernel() {
    UUID seed = UUID.randomUUID();
    SplittableRandom high = new SplittableRandom(seed.getMostSignificantBits());
    SplittableRandom low = new SplittableRandom(seed.getLeastSignificantBits());
    return Kernels.computeBytes(
        (_, output) -> output.appendString(formatUuid(high.nextLong(), low.nextLong())));
  }

  private static long mixBits(double draw, long hash) {
    return new SplittableRandom(Double.doubleToLongBits(draw) ^ hash).nextLong();
  }

  private static String formatUuid(long high, long low) {
    return new UUID((high & ~0xf000L) | 0x4000, (low >>> 2) | Long.MIN_VALUE).toString();
  }
}
