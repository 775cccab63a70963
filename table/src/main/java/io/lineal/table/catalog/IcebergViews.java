package io.lineal.table.catalog;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.table.ViewDefinition;
import io.lineal.table.iceberg.IcebergColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.iceberg.Schema;
import org.apache.iceberg.view.ImmutableSQLViewRepresentation;
import org.apache.iceberg.view.ImmutableViewVersion;
import org.apache.iceberg.view.SQLViewRepresentation;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewVersion;
import org.jspecify.annotations.Nullable;

/** Converts views to and from Iceberg's metadata, in the form that Spark writes. */
public final class IcebergViews {
  private static final String DIALECT = "spark";
  private static final String QUERY_COLUMN_NAMES = "spark.query-column-names";
  private static final String JOB_ID = "lineal.job-id";

  private IcebergViews() {}

  public static CatalogChange.@Nullable ViewVersion findVersion(@Nullable ViewMetadata view) {
    return view == null
        ? null
        : new CatalogChange.ViewVersion(view.uuid(), view.currentVersionId());
  }

  public static ViewDefinition readDefinition(String name, ViewMetadata view) {
    ViewVersion version = view.currentVersion();
    String sql =
        version.representations().stream()
            .filter(SQLViewRepresentation.class::isInstance)
            .map(SQLViewRepresentation.class::cast)
            .filter(representation -> representation.dialect().equalsIgnoreCase(DIALECT))
            .findFirst()
            .orElseThrow(
                () ->
                    new LinealException(
                        ErrorCode.TABLE_UNSUPPORTED,
                        "View %s has no SQL in the dialect '%s'".formatted(name, DIALECT)))
            .sql();
    List<ColumnDescription> columns = IcebergColumns.describeColumns(name, view.schema());
    Map<String, String> properties = new TreeMap<>(view.properties());
    properties.remove(JOB_ID);
    List<String> queryNames =
        splitNames(
            Objects.requireNonNullElse(properties.remove(QUERY_COLUMN_NAMES), ""),
            columns.stream().map(ColumnDescription::name).toList());
    return new ViewDefinition(
        sql,
        columns,
        queryNames,
        version.defaultCatalog(),
        List.of(version.defaultNamespace().levels()),
        properties);
  }

  /**
   * Spark does not escape the commas in a name such as "coalesce(a, b)". If the separators stay
   * ambiguous, the result has more parts than {@code columnNames}.
   */
  private static List<String> splitNames(String text, List<String> columnNames) {
    if (text.equals(String.join(",", columnNames))) {
      return columnNames;
    }
    List<String> parts = List.of(text.split(",", -1));
    List<String> names = new ArrayList<>();
    int depth = 0;
    for (String part : parts) {
      names.add(depth > 0 ? names.removeLast() + "," + part : part);
      depth += part.replace(")", "").length() - part.replace("(", "").length();
    }
    return names.size() == columnNames.size() ? names : parts;
  }

  /** Returns {@code base}, or a new view, with a current version that identifies its job. */
  static ViewMetadata addVersion(@Nullable ViewMetadata base, ViewDefinition view, String jobId) {
    Schema schema = IcebergColumns.createSchema(view.columns());
    ViewVersion version =
        ImmutableViewVersion.builder()
            .versionId(1)
            .schemaId(schema.schemaId())
            .timestampMillis(System.currentTimeMillis())
            .putSummary("engine-name", "lineal")
            .putSummary(JOB_ID, jobId)
            .defaultCatalog(view.defaultCatalog())
            .defaultNamespace(CatalogNames.createNamespace(view.defaultNamespace()))
            .addRepresentations(
                ImmutableSQLViewRepresentation.builder().dialect(DIALECT).sql(view.sql()).build())
            .build();
    Map<String, String> properties = new TreeMap<>(view.properties());
    properties.put(QUERY_COLUMN_NAMES, String.join(",", view.queryColumnNames()));
    // The reference REST server discards the summary of a new view.
    properties.put(JOB_ID, jobId);
    Set<String> removals = new TreeSet<>(base == null ? Set.of() : base.properties().keySet());
    removals.removeAll(properties.keySet());
    // The catalog chooses the location of a new view.
    return (base == null ? ViewMetadata.builder().setLocation("") : ViewMetadata.buildFrom(base))
        .setCurrentVersion(version, schema)
        .removeProperties(removals)
        .setProperties(properties)
        .build();
  }

  static boolean hasVersionOfJob(@Nullable ViewMetadata view, String jobId) {
    return view != null
        && (jobId.equals(view.properties().get(JOB_ID))
            || view.versions().stream()
                .anyMatch(version -> jobId.equals(version.summary().get(JOB_ID))));
  }
}
