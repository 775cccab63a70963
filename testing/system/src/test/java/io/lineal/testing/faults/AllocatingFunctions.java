package io.lineal.testing.faults;

import io.lineal.core.plan.Determinism;
import io.lineal.functions.user.UserFunction;
import java.io.ByteArrayOutputStream;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** User functions that allocate about {@code mebibytes} MiB. */
public final class AllocatingFunctions {
  private AllocatingFunctions() {}

  @UserFunction(name = "allocate", determinism = Determinism.DETERMINISTIC)
  public static long allocateMemory(String method, long mebibytes) {
    long byteCount = mebibytes << 20;
    return switch (method) {
      case "array" -> new long[(int) (byteCount / 8)].length;
      case "nested_arrays" -> new byte[(int) (byteCount >> 14)][16 << 10].length;
      case "small_arrays" -> allocateArrays(byteCount, 64 << 10);
      case "medium_arrays" -> allocateArrays(byteCount, 350 << 10);
      case "large_arrays" -> allocateArrays(byteCount, 1 << 20);
      case "list" -> fillList(byteCount / 32);
      case "map" -> fillMap(byteCount / 80);
      case "builder" -> fillBuilder(byteCount);
      case "output_stream" -> fillOutputStream(byteCount);
      case "repeat" -> "x".repeat((int) byteCount).length();
      case "buffer" -> ByteBuffer.allocate((int) byteCount).capacity();
      case "copy" -> Arrays.copyOf(new long[1], (int) (byteCount / 8)).length;
      case "join" ->
          String.join("", Collections.nCopies((int) mebibytes, "x".repeat(1 << 20))).length();
      case "stream" ->
          LongStream.range(0, byteCount >> 12).mapToObj(_ -> new byte[4096]).toList().size();
      case "caught" -> allocateOrReturnZero(byteCount);
      case "garbage" -> allocateGarbage(byteCount);
      case "soft_cache" -> fillSoftCache(byteCount);
      case "pinned_soft_cache" -> fillSoftCacheBesidePinnedValue(byteCount);
      case "presized_output_stream" -> fillPresizedOutputStream((int) byteCount);
      case "presized_list" -> fillPresizedList((int) (byteCount / Integer.BYTES));
      default -> throw new IllegalArgumentException(method);
    };
  }

  private static long allocateArrays(long byteCount, int length) {
    List<byte[]> arrays = new ArrayList<>();
    while (arrays.size() < byteCount / length) {
      arrays.add(new byte[length]);
    }
    return arrays.size();
  }

  private static long fillList(long count) {
    List<Long> values = new ArrayList<>();
    for (long value = 0; value < count; value++) {
      values.add(value);
    }
    return values.size();
  }

  private static long fillMap(long count) {
    Map<Long, Long> values = new HashMap<>();
    for (long value = 0; value < count; value++) {
      values.put(value, 0L);
    }
    return values.size();
  }

  private static long fillBuilder(long length) {
    StringBuilder builder = new StringBuilder();
    while (builder.length() < length) {
      builder.append("0123456789012345678901234567890123456789");
    }
    return builder.length();
  }

  private static long fillOutputStream(long size) {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    while (stream.size() < size) {
      stream.write(new byte[1000], 0, 1000);
    }
    return stream.size();
  }

  private static long fillPresizedOutputStream(int size) {
    ByteArrayOutputStream stream = new ByteArrayOutputStream(size);
    byte[] block = new byte[1024];
    while (stream.size() < size) {
      stream.write(block, 0, block.length);
    }
    return stream.size();
  }

  private static long fillPresizedList(int size) {
    List<String> values = new ArrayList<>(size);
    while (values.size() < size) {
      values.add("");
    }
    return values.size();
  }

  private static long fillSoftCacheBesidePinnedValue(long byteCount) {
    Object value = new Object();
    SoftReference<Object> reference = new SoftReference<>(value);
    long entryCount = fillSoftCache(byteCount);
    if (!reference.refersTo(value)) {
      throw new IllegalStateException("The reference to a strongly reachable value was cleared");
    }
    return entryCount;
  }

  private static long allocateOrReturnZero(long byteCount) {
    try {
      return allocateArrays(byteCount, 4096);
    } catch (OutOfMemoryError _) {
      return 0;
    }
  }

  private static long allocateGarbage(long byteCount) {
    return LongStream.range(0, byteCount >> 25).map(_ -> allocateArrays(32 << 20, 4096)).sum();
  }

  private static long fillSoftCache(long byteCount) {
    List<SoftReference<byte[]>> cache = new ArrayList<>();
    while (cache.size() < byteCount >> 16) {
      cache.add(new SoftReference<>(new byte[64 << 10]));
    }
    return cache.size();
  }
}
