package io.lineal.planner.analyzer.query;

import io.lineal.core.type.Field;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.parser.LiteralMask;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The names of columns and fields that the analyzer has made from a script's literals, such as
 * {@code count_if((phone = 4915112345678))}. A redaction replaces these, and no other name.
 */
public final class LiteralNames {
  private final Set<String> names = new HashSet<>();

  /** {@code name} is a value, or contains one. */
  public void addName(String name) {
    if (!LiteralMask.isShortNumber(name)) {
      names.add(name);
    }
  }

  /** {@code text} is the SQL of an expression without an alias. */
  void addExpressionText(String text) {
    if (LiteralMask.hasValues(text)) {
      names.add(text);
    }
  }

  boolean hasName(String name) {
    return names.contains(name);
  }

  /**
   * A client quotes such names when it expands {@code sum()} after a pivot, for example. The name
   * of a table's column is no secret, also if a value equals it.
   */
  public List<Integer> findOffsets(String sql, ColumnRegistry registry) {
    if (names.isEmpty() || sql.indexOf('`') < 0) {
      return List.of();
    }
    Set<String> leafNames = registry.listLeafNames();
    Set<String> hiddenNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    hiddenNames.addAll(names);
    return LiteralMask.maskSql(sql).quotedNames().entrySet().stream()
        .filter(entry -> hiddenNames.contains(entry.getValue()))
        .filter(entry -> !leafNames.contains(entry.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Returns those of {@code fields} and of their nested fields. */
  public List<String> selectNames(List<Field> fields) {
    return streamNames(fields).filter(names::contains).distinct().toList();
  }

  private static Stream<String> streamNames(List<Field> fields) {
    return fields.stream()
        .flatMap(
            field -> Stream.concat(Stream.of(field.name()), streamNames(field.type().children())));
  }
}
