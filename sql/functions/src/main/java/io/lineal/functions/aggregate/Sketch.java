package io.lineal.functions.aggregate;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.apache.datasketches.hll.TgtHllType;
import org.apache.datasketches.kll.KllDoublesSketch;
import org.apache.datasketches.kll.KllFloatsSketch;
import org.apache.datasketches.kll.KllLongsSketch;
import org.apache.datasketches.kll.KllSketch;
import org.apache.datasketches.theta.ThetaIntersection;
import org.apache.datasketches.theta.ThetaSetOperation;
import org.apache.datasketches.theta.ThetaSketch;
import org.apache.datasketches.theta.ThetaUnion;
import org.jspecify.annotations.Nullable;

/**
 * The operations of one mergeable summary, whose bytes have the layout that Spark stores.
 *
 * @param updater takes a value of {@link JavaValues}
 * @param stateEncoder returns what {@code merger} takes from a partial aggregation, in a size that
 *     is proportional to the input
 * @param size estimates the retained bytes
 */
record Sketch(
    Consumer<Object> updater,
    Consumer<byte[]> merger,
    Supplier<byte[]> encoder,
    Supplier<byte[]> stateEncoder,
    IntSupplier size) {
  private static final int DEFAULT_LOG_SIZE = 12;
  private static final int DEFAULT_KLL_SIZE = 200;
  private static final int MAX_EAGER_KLL_SIZE = 512;

  Sketch(
      Consumer<Object> updater,
      Consumer<byte[]> merger,
      Supplier<byte[]> encoder,
      IntSupplier size) {
    this(updater, merger, encoder, encoder, size);
  }

  private static int getSize(@Nullable Object option, int defaultSize) {
    return option == null ? defaultSize : Math.toIntExact((Long) option);
  }

  private static Consumer<Object> createHasher(
      LongConsumer integers, Consumer<Double> doubles, Consumer<byte[]> bytes) {
    return value -> {
      switch (value) {
        case Long number -> integers.accept(number);
        case Double number -> doubles.accept(number);

        default -> bytes.accept((byte[]) value);
      }
    };
  }

  static Sketch createHll(@Nullable Object logSize) {
    HllUnion union = new HllUnion(getSize(logSize, DEFAULT_LOG_SIZE));
    return new Sketch(
        createHasher(union::update, union::update, union::update),
        bytes -> union.update(HllSketch.heapify(bytes)),
        () -> union.getResult(TgtHllType.HLL_8).toUpdatableByteArray(),
        union::getUpdatableSerializationBytes);
  }

  /** Has the size of the smallest input. Inputs of different sizes need {@code permitsSizes}. */
  static Sketch createHllUnion(@Nullable Object permitsSizes) {
    AtomicReference<@Nullable HllUnion> holder = new AtomicReference<>();
    Consumer<byte[]> merger =
        bytes -> {
          HllSketch input = HllSketch.heapify(bytes);
          HllUnion union = holder.get();
          int logSize = input.getLgConfigK();
          if (union != null
              && union.getLgConfigK() != logSize
              && !Objects.equals(permitsSizes, true)) {
            throw new IllegalArgumentException(
                "the sketches have the sizes %d and %d; pass true to unite them"
                    .formatted(union.getLgConfigK(), logSize));
          }
          if (union == null || logSize < union.getLgConfigK()) {
            HllUnion smaller = new HllUnion(logSize);
            if (union != null) {
              smaller.update(union.getResult(TgtHllType.HLL_8));
            }
            union = smaller;
            holder.set(union);
          }
          union.update(input);
        };
    return new Sketch(
        value -> merger.accept((byte[]) value),
        merger,
        () ->
            Objects.requireNonNull(holder.get()).getResult(TgtHllType.HLL_8).toUpdatableByteArray(),
        () ->
            Optional.ofNullable(holder.get())
                .map(HllUnion::getUpdatableSerializationBytes)
                .orElse(0));
  }

  static ThetaSketch decodeTheta(byte[] bytes) {
    return ThetaSketch.heapify(MemorySegment.ofArray(bytes));
  }

  static Sketch createTheta(@Nullable Object logSize) {
    ThetaUnion union =
        ThetaSetOperation.builder()
            .setLogNominalEntries(getSize(logSize, DEFAULT_LOG_SIZE))
            .buildUnion();
    return new Sketch(
        createHasher(union::update, union::update, union::update),
        bytes -> union.union(decodeTheta(bytes)),
        () -> union.getResult().toByteArray(),
        union::getCurrentBytes);
  }

  static Sketch createThetaIntersection() {
    ThetaIntersection intersection = ThetaSetOperation.builder().buildIntersection();
    AtomicInteger maxBytes = new AtomicInteger();
    Consumer<byte[]> merger =
        bytes -> {
          intersection.intersect(decodeTheta(bytes));
          maxBytes.compareAndSet(0, 2 * bytes.length);
        };
    return new Sketch(
        value -> merger.accept((byte[]) value),
        merger,
        () -> intersection.getResult().toByteArray(),
        maxBytes::get);
  }

  /**
   * A KLL sketch allocates room for {@code size} values at once. A large one is therefore created
   * only when its input has 1/16 of those bytes, or briefly to encode that input.
   */
  static Sketch createDeferredKll(
      @Nullable Object size, Function<@Nullable Object, Sketch> factory) {
    int valueCount = getSize(size, DEFAULT_KLL_SIZE);
    return valueCount <= MAX_EAGER_KLL_SIZE || valueCount > KllSketch.MAX_K
        ? factory.apply(size)
        : new DeferredSketch(() -> factory.apply(size), valueCount * Long.BYTES / 16).toSketch();
  }

  static Sketch createKllLongs(@Nullable Object size) {
    KllLongsSketch sketch = KllLongsSketch.newHeapInstance(getSize(size, DEFAULT_KLL_SIZE));
    return new Sketch(
        value -> sketch.update((Long) value),
        bytes -> sketch.merge(KllLongsSketch.heapify(MemorySegment.ofArray(bytes))),
        sketch::toByteArray,
        () -> 4 * Long.BYTES * sketch.getK());
  }

  static Sketch createKllFloats(@Nullable Object size) {
    KllFloatsSketch sketch = KllFloatsSketch.newHeapInstance(getSize(size, DEFAULT_KLL_SIZE));
    return new Sketch(
        value -> sketch.update(((Double) value).floatValue()),
        bytes -> sketch.merge(KllFloatsSketch.heapify(MemorySegment.ofArray(bytes))),
        sketch::toByteArray,
        () -> 4 * Float.BYTES * sketch.getK());
  }

  static Sketch createKllDoubles(@Nullable Object size) {
    KllDoublesSketch sketch = KllDoublesSketch.newHeapInstance(getSize(size, DEFAULT_KLL_SIZE));
    return new Sketch(
        value -> sketch.update((Double) value),
        bytes -> sketch.merge(KllDoublesSketch.heapify(MemorySegment.ofArray(bytes))),
        sketch::toByteArray,
        () -> 4 * Double.BYTES * sketch.getK());
  }

  /** A value is the position of a bit. */
  static Sketch createBitmapBuilder() {
    BitmapBuilder builder = new BitmapBuilder();
    return new Sketch(
        value -> builder.setBit((Long) value),
        builder::mergeState,
        builder::encodeBitmap,
        builder::encodeState,
        () -> BitmapBuilder.BITMAP_BYTES);
  }

  /** Combines bitmaps. A shorter one ends in zeros, which a state therefore omits. */
  static Sketch createBitmapCombiner(boolean intersects) {
    byte[] bitmap = new byte[BitmapBuilder.BITMAP_BYTES];
    Arrays.fill(bitmap, (byte) (intersects ? -1 : 0));
    Consumer<byte[]> merger =
        bytes -> {
          for (int i = 0; i < bitmap.length; i++) {
            byte other = i < bytes.length ? bytes[i] : 0;
            bitmap[i] = (byte) (intersects ? bitmap[i] & other : bitmap[i] | other);
          }
        };
    return new Sketch(
        value -> merger.accept((byte[]) value),
        merger,
        bitmap::clone,
        () -> BitSet.valueOf(bitmap).toByteArray(),
        () -> bitmap.length);
  }
}
