package io.lineal.functions.scalar;

import static io.lineal.core.plan.Determinism.RANDOM;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.expression.ConstantNode;
import io.lineal.functions.expression.Frame;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.value.Columns;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** Functions whose value differs between runs. A seed is accepted and does not fix the values. */
public final class VolatileFunctions {
  private VolatileFunctions() {}

  public static FunctionFamily createFamily() {
    FunctionFamily family = new FunctionFamily("Volatile functions");
    family
        .define("rand(BIGINT?) -> DOUBLE", RANDOM)
        .addAliases("random")
        .implementNode(_ -> VolatileFunctions::drawUniform);
    family
        .define("randn(BIGINT?) -> DOUBLE", RANDOM)
        .acceptNulls()
        .implementKernel(Kernels.computeDouble(_ -> ThreadLocalRandom.current().nextGaussian()));
    family.define("uuid() -> STRING", RANDOM).implementPerCall(_ -> createUuidKernel());
    family
        .define("stage_attempt_id() -> BIGINT", RANDOM)
        .implementNode(
            site ->
                new ConstantNode(
                    _ -> Columns.createConstant(site.environment().stageAttemptId(), 1)));
    return family;
  }

  private static Column drawUniform(Frame frame) {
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
        (_, output) ->
            output.appendString(
                new UUID(
                        (high.nextLong() & ~0xf000L) | 0x4000,
                        (low.nextLong() >>> 2) | Long.MIN_VALUE)
                    .toString()));
  }
}
