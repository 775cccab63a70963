package io.lineal.format.avro;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.apache.avro.Schema;

/**
 * Numbers the members of a table's unions in the order in which its files show them. Avro resolves
 * a member by its name, so a later schema version may have it at another index.
 */
final class UnionMembers {
  private static final String OPTION_PREFIX = "sample.union.";

  /** The names of the members, by the option of a union's path. */
  private final Map<String, List<String>> namesByOption = new TreeMap<>();

  /** Continues the numbering that {@link #createOptions} has stored in {@code options}. */
  UnionMembers(Map<String, String> options) {
    options.forEach(
        (option, names) -> {
          if (option.startsWith(OPTION_PREFIX)) {
            namesByOption.put(option, new ArrayList<>(List.of(names.split(",", -1))));
          }
        });
  }

  /** Returns the number of {@code member}, which is the next one if the member is new. */
  int assignIndex(String path, Schema union, Schema member) {
    List<String> names =
        namesByOption.computeIfAbsent(
            OPTION_PREFIX + path.toLowerCase(Locale.ROOT), _ -> new ArrayList<>());
    String name = getResolvedName(member);
    if (union.getTypes().stream().filter(other -> getResolvedName(other).equals(name)).count()
        > 1) {
      // Only the full name tells int from long, or a.Event from b.Event.
      return addName(names, member.getFullName());
    }
    return addName(names, names.contains(member.getFullName()) ? member.getFullName() : name);
  }

  Map<String, String> createOptions() {
    Map<String, String> options = new TreeMap<>();
    namesByOption.forEach((option, names) -> options.put(option, String.join(",", names)));
    return options;
  }

  private static int addName(List<String> names, String name) {
    if (!names.contains(name)) {
      names.add(name);
    }
    return names.indexOf(name);
  }

  /** Resolution ignores a namespace, and promotes a number to the wider type. */
  private static String getResolvedName(Schema member) {
    return switch (member.getType()) {
      case INT -> "long";
      case FLOAT -> "double";
      default -> member.getName();
    };
  }
}
