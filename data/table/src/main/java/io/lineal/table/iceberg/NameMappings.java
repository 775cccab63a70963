package io.lineal.table.iceberg;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.jspecify.annotations.Nullable;

/** Imported files have no field ids, so a scan matches their columns by the mapped names. */
public final class NameMappings {
  private NameMappings() {}

  /** Refuses a schema in which a field's name is mapped to another field, or to none. */
  public static void checkReadable(String name, TableMetadata table, Schema schema) {
    Map<Integer, String> problems = findProblems(table, schema);
    if (!problems.isEmpty()) {
      throw createException(name, "maps " + problems.values().iterator().next());
    }
  }

  /** Refuses an alteration after which {@link #checkReadable} would refuse one more column. */
  static void checkStaysReadable(String name, TableMetadata before, TableMetadata after) {
    Map<Integer, String> problems = findProblems(after, after.schema());
    problems.keySet().removeAll(findProblems(before, before.schema()).keySet());
    if (!problems.isEmpty()) {
      throw createException(
          name,
          "would become unreadable, because it would map " + problems.values().iterator().next());
    }
  }

  /** Describes, by field id, each field that a scan cannot match by its name. */
  private static Map<Integer, String> findProblems(TableMetadata table, Schema schema) {
    Map<Integer, String> problems = new LinkedHashMap<>();
    NameMapping mapping = findMapping(table);
    if (mapping == null) {
      return problems;
    }
    Set<Integer> ambiguousIds = findAmbiguousIds(mapping.asMappedFields());
    IcebergSchemas.indexFields(schema)
        .forEach(
            (path, field) -> {
              MappedField mapped = mapping.find(field.fieldId());
              if (ambiguousIds.contains(field.fieldId())) {
                problems.put(
                    field.fieldId(),
                    "the name of column %s, in another letter case, to another column of imported files"
                        .formatted(path));
              } else if (mapped != null && !mapped.names().contains(field.name())) {
                problems.put(
                    field.fieldId(),
                    "column %s of imported files to the names %s".formatted(path, mapped.names()));
              }
            });
    return problems;
  }

  /** Returns all names of each field that has several, as after a rename, by its id. */
  public static Map<Integer, Set<String>> indexAliases(TableMetadata table, Schema schema) {
    NameMapping mapping = findMapping(table);
    Map<Integer, Set<String>> namesById = new TreeMap<>();
    for (int id : IcebergSchemas.getFieldIds(schema).values()) {
      MappedField mapped = mapping == null ? null : mapping.find(id);
      if (mapped != null && mapped.names().size() > 1) {
        namesById.put(id, new TreeSet<>(mapped.names()));
      }
    }
    return namesById;
  }

  /** Returns the fields that have the name of an earlier one, as after CREATE OR REPLACE. */
  public static List<Integer> listUnmappedIds(TableMetadata table, Schema schema) {
    NameMapping mapping = findMapping(table);
    if (mapping == null) {
      return List.of();
    }
    Map<String, Integer> mappedIds = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    mappedIds.putAll(indexIds(mapping.asMappedFields(), ""));
    return IcebergSchemas.getFieldIds(schema).entrySet().stream()
        .filter(
            field ->
                mapping.find(field.getValue()) == null && mappedIds.containsKey(field.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  /**
   * Refuses an alteration that moves a name to another field. Each engine would read the values of
   * the earlier field, such as a dropped column, as those of the new one.
   */
  static void checkNamesKept(String name, TableMetadata before, TableMetadata after) {
    NameMapping oldMapping = findMapping(before);
    NameMapping newMapping = findMapping(after);
    if (oldMapping == null || newMapping == null) {
      return;
    }
    Map<String, Integer> oldIds = indexIds(oldMapping.asMappedFields(), "");
    Map<String, Integer> newIds = indexIds(newMapping.asMappedFields(), "");
    oldIds.forEach(
        (path, id) -> {
          if (!id.equals(newIds.getOrDefault(path, id))) {
            throw createException(
                name,
                "may have imported files whose column %s is an earlier column of that name"
                    .formatted(path));
          }
        });
  }

  private static Map<String, Integer> indexIds(MappedFields fields, String prefix) {
    Map<String, Integer> idsByPath = new TreeMap<>();
    for (MappedField field : fields.fields()) {
      for (String fieldName : field.names()) {
        if (field.id() != null) {
          idsByPath.put(prefix + fieldName, field.id());
        }
        if (field.nestedMapping() != null) {
          idsByPath.putAll(indexIds(field.nestedMapping(), prefix + fieldName + "."));
        }
      }
    }
    return idsByPath;
  }

  /** Returns the ids of the fields that have a sibling's name in another letter case. */
  private static Set<Integer> findAmbiguousIds(MappedFields fields) {
    Set<Integer> ids = new HashSet<>();
    Map<String, MappedField> fieldsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (MappedField field : fields.fields()) {
      for (String fieldName : field.names()) {
        MappedField other = fieldsByName.put(fieldName, field);
        if (other != null && !Objects.equals(other.id(), field.id())) {
          Stream.of(other.id(), field.id()).filter(Objects::nonNull).forEach(ids::add);
        }
      }
      if (field.nestedMapping() != null) {
        ids.addAll(findAmbiguousIds(field.nestedMapping()));
      }
    }
    return ids;
  }

  private static @Nullable NameMapping findMapping(TableMetadata table) {
    String json = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    return json == null ? null : NameMappingParser.fromJson(json);
  }

  private static RuntimeException createException(String name, String problem) {
    return IcebergErrors.createUnsupportedException(
        name,
        "%s; rewrite those files and remove the property %s"
            .formatted(problem, TableProperties.DEFAULT_NAME_MAPPING));
  }
}
