package io.lineal.connect.translation;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The options of a reader or writer, in any letter case. One that nothing takes is an error. */
final class Options {
  private final Map<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final String owner;

  Options(Map<String, String> given, String owner) {
    values.putAll(given);
    this.owner = owner;
  }

  /** Removes and returns the value of the first of {@code names} that is set, or null. */
  @Nullable String takeValue(String... names) {
    return Arrays.stream(names).map(values::remove).filter(Objects::nonNull).toList().stream()
        .findFirst()
        .orElse(null);
  }

  boolean hasValue(String name) {
    return values.containsKey(name);
  }

  Map<String, String> takeAll() {
    Map<String, String> remaining = new TreeMap<>(values);
    values.clear();
    return remaining;
  }

  void checkAllTaken() {
    Refusals.refuseIf(!values.isEmpty(), "Option %s of %s".formatted(values.keySet(), owner));
  }
}
