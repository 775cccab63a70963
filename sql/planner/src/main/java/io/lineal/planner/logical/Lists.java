package io.lineal.planner.logical;

import io.lineal.core.task.Cancellation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Short forms of the list operations that plan rewrites consist of. Every phase of planning uses
 * them, so they check for cancellation.
 */
public final class Lists {
  private Lists() {}

  public static <T, R> List<R> map(Collection<T> values, Function<? super T, ? extends R> mapping) {
    Cancellation.checkCancelled();
    List<R> result = new ArrayList<>(values.size());
    for (T value : values) {
      result.add(mapping.apply(value));
    }
    return result;
  }

  public static <T> List<T> filter(Collection<T> values, Predicate<? super T> predicate) {
    Cancellation.checkCancelled();
    List<T> result = new ArrayList<>(values);
    result.removeIf(predicate.negate());
    return result;
  }

  public static <T, R> List<R> flatMap(
      Collection<T> values, Function<? super T, ? extends Collection<? extends R>> mapping) {
    Cancellation.checkCancelled();
    List<R> result = new ArrayList<>();
    for (T value : values) {
      result.addAll(mapping.apply(value));
    }
    return result;
  }

  public static <T> List<T> concat(Collection<? extends T> first, Collection<? extends T> second) {
    List<T> result = new ArrayList<>(first);
    result.addAll(second);
    return result;
  }

  public static <T> List<T> append(Collection<? extends T> values, T last) {
    return concat(values, List.of(last));
  }

  public static <T> List<T> removeDuplicates(Collection<? extends T> values) {
    return new ArrayList<>(new LinkedHashSet<>(values));
  }

  /** Returns the elements of {@code values} at {@code indexes}. */
  public static <T> List<T> select(List<T> values, Collection<Integer> indexes) {
    return map(indexes, values::get);
  }

  /** Returns the indexes of the elements that match {@code predicate}. */
  public static <T> List<Integer> findIndexes(List<T> values, Predicate<? super T> predicate) {
    Cancellation.checkCancelled();
    List<Integer> indexes = new ArrayList<>();
    for (int i = 0; i < values.size(); i++) {
      if (predicate.test(values.get(i))) {
        indexes.add(i);
      }
    }
    return indexes;
  }

  public static <K, V> Map<K, V> zipToMap(List<? extends K> keys, List<? extends V> values) {
    Map<K, V> result = new LinkedHashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      result.putIfAbsent(keys.get(i), values.get(i));
    }
    return result;
  }
}
