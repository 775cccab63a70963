package io.lineal.core.table;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sets and removes properties of a table, view or namespace, and keeps all others. */
public record PropertyChange(Map<String, String> updates, List<String> removals) {
  /** Returns the least change that turns {@code before} into {@code after}. */
  public static PropertyChange compareProperties(
      Map<String, String> before, Map<String, String> after) {
    Map<String, String> updates = new TreeMap<>(after);
    updates.entrySet().removeAll(before.entrySet());
    return new PropertyChange(
        updates, before.keySet().stream().filter(key -> !after.containsKey(key)).sorted().toList());
  }

  public Map<String, String> applyTo(Map<String, String> properties) {
    Map<String, String> result = new TreeMap<>(properties);
    removals.forEach(result::remove);
    result.putAll(updates);
    return result;
  }
}
