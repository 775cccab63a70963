package io.lineal.planner.analyzer.query;

import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.type.TypeCoercion;
import io.lineal.planner.logical.Lists;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares the columns of a view's query with those that it had when the view was defined. */
final class ViewColumns {
  private ViewColumns() {}

  /**
   * Returns the index in {@code names} of each original name, or null if one has no single match.
   */
  static @Nullable List<Integer> findByName(List<String> originalNames, List<String> names) {
    List<List<Integer>> matches =
        Lists.map(originalNames, name -> Lists.findIndexes(names, name::equalsIgnoreCase));
    return matches.stream().allMatch(indexes -> indexes.size() == 1)
            && Set.copyOf(matches).size() == matches.size()
        ? Lists.map(matches, List::getFirst)
        : null;
  }

  /**
   * Returns the indexes of {@code names} in the order of {@code originalNames}. A column with a new
   * name takes the first position whose column is gone, as after a rename, or else the last.
   */
  static List<Integer> findOriginalOrder(List<String> originalNames, List<String> names) {
    Map<String, Integer> indexesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    IntStream.range(0, names.size()).forEach(i -> indexesByName.putIfAbsent(names.get(i), i));
    List<Optional<Integer>> matches =
        Lists.map(originalNames, name -> Optional.ofNullable(indexesByName.remove(name)));
    Set<Integer> newIndexes = new LinkedHashSet<>(Lists.findIndexes(names, _ -> true));
    matches.forEach(match -> match.ifPresent(newIndexes::remove));
    Iterator<Integer> rest = newIndexes.iterator();
    List<Integer> indexes = new ArrayList<>();
    for (Optional<Integer> match : matches) {
      if (match.isPresent() || rest.hasNext()) {
        indexes.add(match.orElseGet(rest::next));
      }
    }
    rest.forEachRemaining(indexes::add);
    return indexes;
  }

  /**
   * Returns whether the columns are in their original positions. Engines name an expression without
   * an alias differently, such as {@code (a + 1)} for {@code a + 1}, so it matches any name.
   *
   * @param originalNames all empty if the view's author has stored none; more than {@code names} if
   *     one has a comma that cannot be told from a separator
   */
  static boolean matchByPosition(
      List<String> originalNames, List<String> names, Set<String> expressionNames) {
    if (originalNames.stream().allMatch(String::isEmpty)) {
      return true;
    }
    if (originalNames.size() == names.size()) {
      return IntStream.range(0, names.size())
          .allMatch(
              i ->
                  expressionNames.contains(names.get(i))
                      || names.get(i).equalsIgnoreCase(originalNames.get(i)));
    }
    String rest = ("," + String.join(",", originalNames) + ",").toLowerCase(Locale.ROOT);
    for (String name : Lists.filter(names, candidate -> !expressionNames.contains(candidate))) {
      String part = "," + name.toLowerCase(Locale.ROOT);
      int index = rest.indexOf(part + ",");
      if (index < 0) {
        return false;
      }
      rest = rest.substring(index + part.length());
    }
    return true;
  }

  /** Returns whether a cast of {@code type} to {@code original} is one of Spark's up-casts. */
  static boolean canWiden(DataType type, DataType original) {
    if (!type.children().isEmpty()) {
      // A cast matches the fields of a struct by position.
      return type.kind() == original.kind()
          && type.children().size() == original.children().size()
          && IntStream.range(0, type.children().size())
              .allMatch(i -> canWidenField(type.children().get(i), original.children().get(i)));
    }
    // The common type serves comparisons, for which a string is parsed and a decimal is rounded.
    boolean losesValues =
        type.kind() == TypeKind.STRING
            || (type.kind() == TypeKind.DECIMAL
                && (original.isFloatingPoint() || type.scale() > original.scale()));
    return type.equals(original)
        || (!losesValues && original.equals(TypeCoercion.findCommonType(original, type)));
  }

  private static boolean canWidenField(Field field, Field original) {
    return field.name().equalsIgnoreCase(original.name())
        && canWiden(field.type(), original.type());
  }
}
