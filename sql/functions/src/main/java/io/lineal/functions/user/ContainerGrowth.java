package io.lineal.functions.user;

import java.io.ByteArrayOutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the array that one of the JDK's containers allocates when it is full. Most keep their
 * capacity private, so bin/lineal opens their packages. In another JVM the prediction for those is
 * zero.
 */
final class ContainerGrowth {
  private static final long REFERENCE_BYTES = AllocationChecks.REFERENCE_BYTES;

  private static final @Nullable VarHandle STREAM_ARRAY =
      findField(ByteArrayOutputStream.class, "buf", byte[].class);
  private static final @Nullable VarHandle LIST_ARRAY =
      findField(ArrayList.class, "elementData", Object[].class);
  private static final @Nullable VarHandle DEQUE_ARRAY =
      findField(ArrayDeque.class, "elements", Object[].class);
  private static final @Nullable VarHandle MAP_THRESHOLD =
      findField(HashMap.class, "threshold", int.class);
  private static final @Nullable VarHandle SET_MAP = findField(HashSet.class, "map", HashMap.class);

  private ContainerGrowth() {}

  /** Skips the subclasses of users, whose size method could have effects. */
  static long estimateBytes(@Nullable Object container, int addedCount) {
    if (container == null || container.getClass().getClassLoader() != null) {
      return 0;
    }
    return switch (container) {
      case StringBuilder builder ->
          estimateDoubling(builder.length(), addedCount, builder.capacity());
      case StringBuffer buffer -> estimateDoubling(buffer.length(), addedCount, buffer.capacity());
      case ByteArrayOutputStream stream when STREAM_ARRAY != null ->
          estimateDoubling(stream.size(), addedCount, ((byte[]) STREAM_ARRAY.get(stream)).length);
      case ArrayList<?> list when LIST_ARRAY != null ->
          estimateListGrowth(list.size(), (Object[]) LIST_ARRAY.get(list));
      // A deque keeps one element of its array empty.
      case ArrayDeque<?> deque when DEQUE_ARRAY != null ->
          estimateListGrowth(deque.size() + 1, (Object[]) DEQUE_ARRAY.get(deque));
      // The default load factor is 3/4, and the table doubles.
      case HashMap<?, ?> map when MAP_THRESHOLD != null ->
          map.size() < (int) MAP_THRESHOLD.get(map) ? 0 : REFERENCE_BYTES * map.size() * 8 / 3;
      case HashSet<?> set when SET_MAP != null ->
          estimateBytes((HashMap<?, ?>) SET_MAP.get(set), addedCount);
      default -> 0;
    };
  }

  private static long estimateDoubling(long length, int addedCount, long capacity) {
    return length + addedCount <= capacity ? 0 : Math.max(2 * capacity, length + addedCount);
  }

  private static long estimateListGrowth(int size, Object[] array) {
    return size < array.length ? 0 : REFERENCE_BYTES * size * 3 / 2;
  }

  private static @Nullable VarHandle findField(Class<?> owner, String name, Class<?> type) {
    try {
      return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
          .findVarHandle(owner, name, type);
    } catch (ReflectiveOperationException _) {
      return null;
    }
  }
}
