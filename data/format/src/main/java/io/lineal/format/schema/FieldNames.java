package io.lineal.format.schema;

import io.lineal.core.task.Cancellation;
import io.lineal.core.type.Field;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Matches the names in a file to the names in a schema, ignoring case as SQL does. */
public final class FieldNames {
  private FieldNames() {}

  /** Returns the index of the field with the name, or -1. */
  public static int findField(List<Field> fields, String name) {
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i).name().equalsIgnoreCase(name)) {
        return i;
      }
    }
    return -1;
  }

  /** Returns the result of {@link #findField} by name, for many searches in the same fields. */
  public static Map<String, Integer> indexFields(List<Field> fields) {
    Cancellation.checkCancelled();
    Map<String, Integer> indexes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (int i = 0; i < fields.size(); i++) {
      indexes.putIfAbsent(fields.get(i).name(), i);
    }
    return indexes;
  }

  /** Returns a name that occurs twice, or null. */
  public static @Nullable String findDuplicate(List<String> names) {
    Set<String> seenNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    return names.stream().filter(name -> !seenNames.add(name)).findFirst().orElse(null);
  }
}
