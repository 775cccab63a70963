package io.lineal.format.csv;

import io.lineal.core.type.Field;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.FieldNames;
import io.lineal.format.text.TextInput;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Distinguishes a declared column that a file lacks from one that it may have renamed. An
 * undeclared name is a different column only if a sampled header has both names.
 */
final class RenamedColumns {
  private static final String NAME_SEPARATOR = "\0";

  private RenamedColumns() {}

  /** Returns the options from which {@link #checkMissingColumn} reads {@code headers}. */
  static Map<String, String> encodeHeaders(List<List<String>> headers, List<Field> declared) {
    Map<String, String> values = new TreeMap<>();
    for (List<String> header : headers.stream().distinct().toList()) {
      if (header.stream().anyMatch(name -> FieldNames.findField(declared, name) < 0)) {
        values.put(
            ReadOptions.SAMPLED_HEADER_PREFIX + values.size(), String.join(NAME_SEPARATOR, header));
      }
    }
    return values;
  }

  /** Throws CORRUPT_INPUT if one of a file's {@code names} can be the missing {@code column}. */
  static void checkMissingColumn(
      TextInput input, List<String> names, String column, ReadOptions options) {
    List<Field> declared = options.findSchema();
    if (declared == null || FieldNames.findField(declared, column) < 0) {
      return;
    }
    Set<String> otherNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    otherNames.add(ColumnMatcher.NO_COLUMN);
    declared.forEach(field -> otherNames.add(field.name()));
    options.values().entrySet().stream()
        .filter(option -> option.getKey().startsWith(ReadOptions.SAMPLED_HEADER_PREFIX))
        .map(option -> List.of(option.getValue().split(NAME_SEPARATOR, -1)))
        .filter(header -> header.stream().anyMatch(column::equalsIgnoreCase))
        .forEach(otherNames::addAll);
    List<String> candidates = names.stream().filter(name -> !otherNames.contains(name)).toList();
    if (!candidates.isEmpty()) {
      throw input.createError(
          input.getPosition(),
          "the header lacks the declared column '%s' and has the undeclared %s, so the column can be renamed or missing. Add those names to the option schema and set sample_files=all; each column is then NULL in the files that lack it"
              .formatted(column, candidates));
    }
  }
}
