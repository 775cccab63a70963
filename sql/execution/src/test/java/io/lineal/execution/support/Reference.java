package io.lineal.execution.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.SortKey;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** SQL's semantics on boxed values, written for obviousness. */
public final class Reference {
  private Reference() {}

  /** Returns the value under which equal keys are equal Java objects. */
  public static Object normalizeKey(Object value) {
    if (value instanceof List<?> list) {
      return list.stream().map(Reference::normalizeKey).toList();
    }
    return value instanceof Double number ? (Object) (number + 0.0) : value;
  }

  public static List<Object> getKey(List<Object> row, List<Integer> columns) {
    return columns.stream().map(column -> normalizeKey(row.get(column))).toList();
  }

  public static Map<List<Object>, List<List<Object>>> groupRows(
      List<List<Object>> rows, List<Integer> columns) {
    return rows.stream().collect(Collectors.groupingBy(row -> getKey(row, columns)));
  }

  public static List<Object> concatenate(List<?> first, List<?> second) {
    List<Object> result = new ArrayList<>(first);
    result.addAll(second);
    return result;
  }

  /** Ascending order, with NULL first. */
  public static int compareValues(Object left, Object right) {
    return switch (left) {
      case null -> right == null ? 0 : -1;
      case Object _ when right == null -> 1;
      case Long number -> number.compareTo((Long) right);
      case Double number -> Double.compare(number + 0.0, (Double) right + 0.0);
      case BigDecimal number -> number.compareTo((BigDecimal) right);
      case String text ->
          Arrays.compareUnsigned(
              text.getBytes(StandardCharsets.UTF_8),
              ((String) right).getBytes(StandardCharsets.UTF_8));
      default ->
          Arrays.compare(
              ((List<?>) left).toArray(), ((List<?>) right).toArray(), Reference::compareValues);
    };
  }

  public static int compareValues(SortKey key, Object left, Object right) {
    int order = compareValues(left, right);
    boolean isReversed = (left == null || right == null) ? !key.nullsFirst() : key.descending();
    return isReversed ? -order : order;
  }

  public static Comparator<List<Object>> createComparator(List<SortKey> keys) {
    Comparator<List<Object>> comparator = (_, _) -> 0;
    for (SortKey key : keys) {
      comparator =
          comparator.thenComparing(
              (left, right) -> compareValues(key, left.get(key.column()), right.get(key.column())));
    }
    return comparator;
  }

  public static Object aggregateValues(String function, List<Object> values) {
    List<Object> present = values.stream().filter(Objects::nonNull).toList();
    return switch (function) {
      case "count" -> (long) present.size();
      case "sum" -> present.stream().map(Long.class::cast).reduce(Long::sum).orElse(null);
      case "min" -> present.stream().min(Reference::compareValues).orElse(null);
      case "max" -> present.stream().max(Reference::compareValues).orElse(null);
      case "collect_list" -> present;
      default -> throw new IllegalArgumentException("No reference for " + function);
    };
  }

  /** Asserts that two lists are equal as multisets, and prints only the differences. */
  public static void assertSameRows(List<List<Object>> actual, List<List<Object>> expected) {
    Map<List<Object>, Integer> surplus = new HashMap<>();
    actual.forEach(row -> surplus.merge(row, 1, Integer::sum));
    expected.forEach(row -> surplus.merge(row, -1, Integer::sum));
    assertThat(surplus.entrySet().stream().filter(entry -> entry.getValue() != 0).limit(6))
        .as("surplus counts among %d actual and %d expected rows", actual.size(), expected.size())
        .isEmpty();
  }
}
