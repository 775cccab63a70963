package io.lineal.core.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.lineal.core.Digests;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A view before the names in its query are resolved.
 *
 * @param queryColumnNames the name that the query gave each column when the view was defined. A
 *     stored view can have more parts, if a name has a comma, or only empty ones
 * @param defaultCatalog the name that the view's author had for the catalog
 * @param defaultNamespace of the unqualified names in {@code sql}
 * @param properties including {@code comment}
 * @param otherDialects the SQL of other engines, by dialect
 * @param inputColumns the columns that each table or view in {@code sql} had when the view was
 *     defined; empty for the views of other engines, and up to release 0.4.0
 * @param definitionTimeMillis null unless the catalog has the view without {@code inputColumns}
 */
public record ViewDefinition(
    String sql,
    List<ColumnDescription> columns,
    List<String> queryColumnNames,
    @Nullable String defaultCatalog,
    List<String> defaultNamespace,
    Map<String, String> properties,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> otherDialects,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> inputColumns,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long definitionTimeMillis) {
  public ViewDefinition {
    // The stored form omits an empty map.
    otherDialects = Objects.requireNonNullElse(otherDialects, Map.of());
    inputColumns = Objects.requireNonNullElse(inputColumns, Map.of());
  }

  public ViewDefinition(
      String sql,
      List<ColumnDescription> columns,
      List<String> queryColumnNames,
      @Nullable String defaultCatalog,
      List<String> defaultNamespace,
      Map<String, String> properties) {
    this(
        sql,
        columns,
        queryColumnNames,
        defaultCatalog,
        defaultNamespace,
        properties,
        Map.of(),
        Map.of(),
        null);
  }

  /** Returns a digest that a change of only properties or comments keeps. */
  public String digestQuery() {
    List<String> names = columns.stream().map(ColumnDescription::name).toList();
    return Digests.computeDigest(
        (defaultNamespace + "\0" + names + "\0" + sql).getBytes(StandardCharsets.UTF_8));
  }

  public ViewDefinition removeTime() {
    return new ViewDefinition(
        sql,
        columns,
        queryColumnNames,
        defaultCatalog,
        defaultNamespace,
        properties,
        otherDialects,
        inputColumns,
        null);
  }

  public ViewDefinition withProperties(Map<String, String> newProperties) {
    return new ViewDefinition(
        sql,
        columns,
        queryColumnNames,
        defaultCatalog,
        defaultNamespace,
        newProperties,
        otherDialects,
        inputColumns,
        definitionTimeMillis);
  }
}
