package io.lineal.table.catalog;

import com.fasterxml.jackson.core.type.TypeReference;
import com.google.common.primitives.Longs;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.table.ViewDefinition;
import io.lineal.table.iceberg.IcebergColumns;
import io.lineal.table.iceberg.IcebergErrors;
import java.util.ArrayList;
import java.util.Comparator;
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
import org.apache.iceberg.view.ViewProperties;
import org.apache.iceberg.view.ViewRepresentation;
import org.apache.iceberg.view.ViewVersion;
import org.jspecify.annotations.Nullable;

/** Converts views to and from Iceberg's metadata, in the form that Spark writes. */
public final class IcebergViews {
  private static final String DIALECT = "spark";
  private static final String QUERY_COLUMN_NAMES = "spark.query-column-names";
  private static final String INPUT_COLUMNS = "lineal.input-columns";

  /** Keeps the time of a definition without input columns across ALTER VIEW and a rename. */
  private static final String DEFINITION_TIME = "lineal.definition-time-ms";

  private static final String JOB_ID = "lineal.job-id";

  /** The highest version id that the writer of a version had seen. */
  private static final String LAST_SEEN_ID = "lineal.last-seen-version-id";

  /** The properties that describe one version, although they belong to the view. */
  public static final Set<String> VERSION_PROPERTIES =
      Set.of(JOB_ID, QUERY_COLUMN_NAMES, INPUT_COLUMNS, DEFINITION_TIME);

  private IcebergViews() {}

  public static CatalogChange.@Nullable ViewVersion findVersion(@Nullable ViewMetadata view) {
    return view == null ? null : ViewOrigin.getVersion(view);
  }

  public static ViewDefinition readDefinition(String name, ViewMetadata view) {
    ViewVersion version = view.currentVersion();
    Map<String, String> sqlByDialect = readDialects(view);
    String sql = sqlByDialect.remove(DIALECT);
    if (sql == null) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "View %s has no SQL in the dialect '%s'".formatted(name, DIALECT));
    }
    List<ColumnDescription> columns = IcebergColumns.describeColumns(name, view.schema());
    Map<String, String> properties = new TreeMap<>(view.properties());
    properties.keySet().removeAll(Set.of(JOB_ID, DEFINITION_TIME, ViewOrigin.PROPERTY));
    String inputColumns = properties.remove(INPUT_COLUMNS);
    Long definitionTimeMillis = findDefinitionTime(view);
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
        properties,
        sqlByDialect,
        definitionTimeMillis != null
            ? Map.of()
            : IcebergErrors.translateErrors(
                name,
                () ->
                    Serialization.JSON.readValue(
                        inputColumns, new TypeReference<Map<String, List<String>>>() {})),
        definitionTimeMillis);
  }

  /** Returns null if the properties have the input columns of the current version. */
  private static @Nullable Long findDefinitionTime(ViewMetadata view) {
    ViewVersion version = view.currentVersion();
    ViewOrigin origin = version.versionId() == 1 ? ViewOrigin.findOrigin(view) : null;
    if (origin != null && origin.definitionTimeMillis() != null) {
      return origin.definitionTimeMillis();
    }
    String jobId = view.properties().get(JOB_ID);
    // Another engine keeps the properties when it replaces the view.
    if (jobId == null || (version.versionId() != 1 && !isOfJob(version, jobId))) {
      return version.timestampMillis();
    }
    return view.properties().containsKey(INPUT_COLUMNS)
        ? null
        : Objects.requireNonNullElse(
            Longs.tryParse(view.properties().getOrDefault(DEFINITION_TIME, "")),
            version.timestampMillis());
  }

  /**
   * Returns a new view with the current version of {@code original}, and its {@link ViewOrigin}.
   */
  static ViewMetadata createRestoredView(ViewMetadata original) {
    CatalogChange.ViewVersion version = ViewOrigin.getVersion(original);
    ViewOrigin origin =
        new ViewOrigin(version.uuid(), version.versionId(), findDefinitionTime(original));
    // Jobs announce their reads and changes of a view below its location.
    return ViewMetadata.builder()
        .setLocation(original.location())
        .setCurrentVersion(
            ImmutableViewVersion.builder().from(original.currentVersion()).versionId(1).build(),
            original.schema())
        .setProperties(original.properties())
        .setProperties(Map.of(ViewOrigin.PROPERTY, origin.formatProperty()))
        .build();
  }

  /** Compares the stored forms, in which a TINYINT is an INT, and ignores a version's time. */
  public static boolean hasDefinition(ViewMetadata view, ViewDefinition definition) {
    ViewDefinition actual = readDefinition("", view);
    ViewDefinition expected = readDefinition("", addVersion(null, definition, ""));
    return definition.definitionTimeMillis() != null
        ? actual.equals(expected)
        : actual.removeTime().equals(expected.removeTime());
  }

  private static Map<String, String> readDialects(ViewMetadata view) {
    Map<String, String> sqlByDialect = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (ViewRepresentation representation : view.currentVersion().representations()) {
      if (representation instanceof SQLViewRepresentation text) {
        sqlByDialect.put(text.dialect(), text.sql());
      }
    }
    return sqlByDialect;
  }

  /** Like Iceberg, refuses a replacement that would delete another engine's SQL. */
  public static void checkKeepsDialects(String name, ViewMetadata base, ViewDefinition view) {
    Set<String> lostDialects = readDialects(base).keySet();
    lostDialects.remove(DIALECT);
    view.otherDialects().keySet().forEach(lostDialects::remove);
    if (!lostDialects.isEmpty()
        && !Boolean.parseBoolean(
            view.properties().get(ViewProperties.REPLACE_DROP_DIALECT_ALLOWED))) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "The new definition of view %s lacks its SQL in the dialects %s. Drop the view in an earlier job, or give the new one the property '%s' = 'true'"
              .formatted(name, lostDialects, ViewProperties.REPLACE_DROP_DIALECT_ALLOWED));
    }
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
  public static ViewMetadata addVersion(
      @Nullable ViewMetadata base, ViewDefinition view, String jobId) {
    Schema schema = IcebergColumns.createSchema(view.columns());
    ImmutableViewVersion.Builder version =
        ImmutableViewVersion.builder()
            .versionId(1)
            .schemaId(schema.schemaId())
            .timestampMillis(System.currentTimeMillis())
            .putSummary("engine-name", "lineal")
            .putSummary(JOB_ID, jobId)
            .defaultCatalog(view.defaultCatalog())
            .defaultNamespace(CatalogNames.createNamespace(view.defaultNamespace()))
            .addRepresentations(createText(DIALECT, view.sql()));
    view.otherDialects()
        .forEach((dialect, sql) -> version.addRepresentations(createText(dialect, sql)));
    if (base != null) {
      version.putSummary(LAST_SEEN_ID, formatLastVersionId(base));
    }
    Map<String, String> properties = new TreeMap<>(view.properties());
    properties.put(QUERY_COLUMN_NAMES, String.join(",", view.queryColumnNames()));
    if (!view.inputColumns().isEmpty()) {
      properties.put(INPUT_COLUMNS, Serialization.JSON.valueToTree(view.inputColumns()).toString());
    }
    if (view.definitionTimeMillis() != null) {
      properties.put(DEFINITION_TIME, view.definitionTimeMillis().toString());
    }
    // The reference REST server discards the summary of a new view.
    properties.put(JOB_ID, jobId);
    Set<String> removals = new TreeSet<>(base == null ? Set.of() : base.properties().keySet());
    properties.remove(ViewOrigin.PROPERTY);
    removals.remove(ViewOrigin.PROPERTY);
    removals.removeAll(properties.keySet());
    // The catalog chooses the location of a new view.
    return (base == null ? ViewMetadata.builder().setLocation("") : ViewMetadata.buildFrom(base))
        .setCurrentVersion(version.build(), schema)
        .removeProperties(removals)
        .setProperties(properties)
        .build();
  }

  private static ViewRepresentation createText(String dialect, String sql) {
    return ImmutableSQLViewRepresentation.builder().dialect(dialect).sql(sql).build();
  }

  /**
   * Returns a copy of the current version that is equal for all writers who have seen {@code base}.
   */
  public static ViewVersion createClaim(ViewMetadata base) {
    return ImmutableViewVersion.builder()
        .from(base.currentVersion())
        .summary(Map.of(LAST_SEEN_ID, formatLastVersionId(base)))
        .build();
  }

  private static String formatLastVersionId(ViewMetadata view) {
    return Integer.toString(
        view.versions().stream().mapToInt(ViewVersion::versionId).max().orElse(0));
  }

  /** Returns the last version that the job has replaced without having seen it. */
  public static @Nullable ViewVersion findOverwrittenVersion(ViewMetadata view, String jobId) {
    return view.versions().stream()
        .filter(own -> isOfJob(own, jobId) && own.summary().containsKey(LAST_SEEN_ID))
        .flatMap(
            own ->
                view.versions().stream()
                    .filter(other -> other.versionId() < own.versionId())
                    .filter(
                        other ->
                            other.versionId() > Integer.parseInt(own.summary().get(LAST_SEEN_ID))))
        .filter(
            other ->
                !other.summary().keySet().equals(Set.of(LAST_SEEN_ID)) && !isOfJob(other, jobId))
        .max(Comparator.comparingInt(ViewVersion::versionId))
        .orElse(null);
  }

  public static boolean isOfJob(ViewVersion version, String jobId) {
    return jobId.equals(version.summary().get(JOB_ID));
  }

  public static boolean hasVersionOfJob(@Nullable ViewMetadata view, String jobId) {
    return view != null
        && findOverwrittenVersion(view, jobId) == null
        && (jobId.equals(view.properties().get(JOB_ID))
            || view.versions().stream().anyMatch(version -> isOfJob(version, jobId)));
  }
}
