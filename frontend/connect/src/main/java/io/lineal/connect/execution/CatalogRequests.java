package io.lineal.connect.execution;

import io.lineal.connect.arrow.ArrowRows;
import io.lineal.connect.session.SessionRecord;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.ScriptAnalysis;
import io.lineal.planner.parser.SqlText;
import io.lineal.planner.session.CacheUsage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.Catalog;
import org.jspecify.annotations.Nullable;

/** Answers {@code spark.catalog} from SHOW and DESCRIBE, without a job. */
record CatalogRequests(Operation operation) {
  private static final Pattern NAME_PART =
      Pattern.compile("\\G(?:`((?:[^`]|``)++)`|([^.`]++))(?:\\.(?!$)|$)");
  private static final Set<String> BOOLEAN_COLUMNS =
      Set.of("isTemporary", "nullable", "isPartition", "isBucket", "isCluster");
  private static final List<Field> DATABASE_FIELDS =
      createFields("name", "catalog", "description", "locationUri");
  private static final List<Field> TABLE_FIELDS =
      createFields("name", "catalog", "namespace", "description", "tableType", "isTemporary");
  private static final List<Field> FUNCTION_FIELDS =
      createFields("name", "catalog", "namespace", "description", "className", "isTemporary");
  private static final List<Field> COLUMN_FIELDS =
      createFields(
          "name", "description", "dataType", "nullable", "isPartition", "isBucket", "isCluster");

  ArrowRows handleRequest(Catalog request) {
    return switch (request.getCatTypeCase()) {
      case CURRENT_CATALOG -> createValue(getCatalogName());
      case CURRENT_DATABASE -> createValue(getCurrentNamespace());
      case LIST_CATALOGS ->
          new ArrowRows(
              createFields("name", "description"),
              listNames("SHOW CATALOGS", request.getListCatalogs().getPattern())
                  .map(name -> createRow(name, null))
                  .toList());
      case SET_CURRENT_CATALOG -> {
        if (!request.getSetCurrentCatalog().getCatalogName().equalsIgnoreCase(getCatalogName())) {
          throw new LinealException(
              ErrorCode.SQL_INVALID, "The only catalog is " + getCatalogName());
        }
        yield ArrowRows.EMPTY;
      }
      case SET_CURRENT_DATABASE ->
          runInSession("USE " + quoteNamespace(request.getSetCurrentDatabase().getDbName()));
      case LIST_DATABASES ->
          new ArrowRows(
              DATABASE_FIELDS,
              listNames("SHOW NAMESPACES", request.getListDatabases().getPattern())
                  .map(this::describeDatabase)
                  .toList());
      case GET_DATABASE ->
          new ArrowRows(
              DATABASE_FIELDS, List.of(describeDatabase(request.getGetDatabase().getDbName())));
      case DATABASE_EXISTS ->
          checkExistence(() -> describeDatabase(request.getDatabaseExists().getDbName()));
      case LIST_TABLES ->
          listTables(request.getListTables().getDbName(), request.getListTables().getPattern());
      case GET_TABLE ->
          new ArrowRows(
              TABLE_FIELDS,
              List.of(
                  describeTable(
                      joinName(
                          request.getGetTable().getDbName(),
                          request.getGetTable().getTableName()))));
      case TABLE_EXISTS ->
          checkExistence(
              () ->
                  describeTable(
                      joinName(
                          request.getTableExists().getDbName(),
                          request.getTableExists().getTableName())));
      case LIST_COLUMNS ->
          listColumns(
              joinName(
                  request.getListColumns().getDbName(), request.getListColumns().getTableName()));
      case LIST_FUNCTIONS -> {
        var list = request.getListFunctions();
        if (!list.getDbName().isEmpty()) {
          describeDatabase(list.getDbName());
        }
        yield new ArrowRows(
            FUNCTION_FIELDS,
            listNames("SHOW FUNCTIONS", list.getPattern())
                .map(name -> createRow(name, null, null, null, null, true))
                .toList());
      }
      case GET_FUNCTION -> {
        var function = request.getGetFunction();
        List<List<@Nullable Object>> details =
            inspectCatalog(
                    "DESCRIBE FUNCTION "
                        + quoteName(joinName(function.getDbName(), function.getFunctionName())))
                .rows();
        yield new ArrowRows(
            FUNCTION_FIELDS,
            List.of(
                createRow(
                    function.getFunctionName().toLowerCase(Locale.ROOT),
                    null,
                    null,
                    details.getLast().getFirst(),
                    null,
                    true)));
      }
      // No function belongs to a database.
      case FUNCTION_EXISTS ->
          createValue(
              request.getFunctionExists().getDbName().isEmpty()
                  && listNames("SHOW FUNCTIONS", "")
                      .anyMatch(request.getFunctionExists().getFunctionName()::equalsIgnoreCase));
      case DROP_TEMP_VIEW -> dropTemporaryView(request.getDropTempView().getViewName());
      case REFRESH_TABLE -> {
        String name = quoteName(splitName(request.getRefreshTable().getTableName()));
        new Caching(operation).resolveExistingName(name);
        new CacheInvalidation(operation).refreshRelation(name);
        yield ArrowRows.EMPTY;
      }
      case REFRESH_BY_PATH -> {
        new CacheInvalidation(operation).refreshPath(request.getRefreshByPath().getPath());
        yield ArrowRows.EMPTY;
      }
      case CACHE_TABLE -> {
        var cache = request.getCacheTable();
        new Caching(operation)
            .cacheTable(quoteName(splitName(cache.getTableName())), cache.getStorageLevel());
        yield ArrowRows.EMPTY;
      }
      case UNCACHE_TABLE -> {
        new Caching(operation)
            .removeEntry(resolveName(request.getUncacheTable().getTableName()).key());
        yield ArrowRows.EMPTY;
      }
      case IS_CACHED ->
          createValue(
              operation
                  .listCacheKeys()
                  .contains(resolveName(request.getIsCached().getTableName()).key()));
      case CLEAR_CACHE -> {
        new Caching(operation).clearCache();
        yield ArrowRows.EMPTY;
      }
      default ->
          throw PlanExecutor.createRefusal("The catalog request " + request.getCatTypeCase());
    };
  }

  /** Returns the result of SHOW or DESCRIBE. */
  ArrowRows inspectCatalog(String sql) {
    ScriptAnalysis analysis = operation.analyzeForClient(sql);
    return new ArrowRows(
        analysis.columns().stream().map(column -> new Field(column.name(), column.type())).toList(),
        analysis.inspectionRows());
  }

  String qualifyTableName(String name) {
    return isTemporaryView(operation.session.getRecord(), splitName(name))
        ? quoteName(
            Stream.of(
                    List.of(getCatalogName()),
                    splitNamespace(getCurrentNamespace()),
                    splitName(name))
                .flatMap(List::stream)
                .toList())
        : name;
  }

  static boolean isTemporaryView(SessionRecord record, List<String> name) {
    return name.size() == 1
        && record.sqlState().temporaryViews().containsKey(name.getFirst().toLowerCase(Locale.ROOT));
  }

  static String quoteName(List<String> parts) {
    return parts.stream()
        .map(part -> SqlText.escapeParameters("`" + part.replace("`", "``") + "`"))
        .collect(Collectors.joining("."));
  }

  private CacheUsage.Name resolveName(String name) {
    return new Caching(operation).resolveExistingName(quoteName(splitName(name)));
  }

  private ArrowRows runInSession(String sql) {
    operation.updateSqlState(sql);
    return ArrowRows.EMPTY;
  }

  private ArrowRows dropTemporaryView(String name) {
    if (isTemporaryView(operation.session.getRecord(), List.of(name))) {
      operation.updateSqlState("DROP VIEW " + quoteName(List.of(name)));
    }
    return createValue(operation.session.getRecord().operationIds().contains(operation.getId()));
  }

  private List<@Nullable Object> describeDatabase(String name) {
    Map<String, @Nullable Object> details =
        collectDetails(inspectCatalog("DESCRIBE NAMESPACE " + quoteNamespace(name)).rows());
    return createRow(
        details.get("Namespace Name"),
        details.get("Catalog Name"),
        details.get("Comment"),
        details.get("Location"));
  }

  private ArrowRows listTables(String database, String pattern) {
    String scope = database.isEmpty() ? "" : " IN " + quoteName(splitName(database));
    String filter = formatFilter(pattern);
    List<List<@Nullable Object>> tables = new ArrayList<>();
    for (String statement : List.of("SHOW TABLES", "SHOW VIEWS")) {
      for (List<@Nullable Object> row : inspectCatalog(statement + scope + filter).rows()) {
        List<String> name =
            new ArrayList<>(
                Boolean.TRUE.equals(row.get(2))
                    ? List.of()
                    : splitNamespace(String.valueOf(row.get(0))));
        name.add(String.valueOf(row.get(1)));
        tables.add(describeTable(name));
      }
    }
    return new ArrowRows(TABLE_FIELDS, tables);
  }

  private List<@Nullable Object> describeTable(List<String> name) {
    if (isTemporaryView(operation.session.getRecord(), name)) {
      return createRow(name.getLast(), null, List.of(), null, "TEMPORARY", true);
    }
    Map<String, @Nullable Object> details =
        collectDetails(
            inspectCatalog("DESCRIBE TABLE EXTENDED " + quoteName(name)).rows().stream()
                .dropWhile(row -> !String.valueOf(row.getFirst()).startsWith("# Detailed"))
                .toList());
    if (!(details.get("Name") instanceof String fullName)) {
      return createRow(
          name.getLast(),
          getCatalogName(),
          splitNamespace(getCurrentNamespace()),
          null,
          "EXTERNAL",
          false);
    }
    List<String> parts = splitName(fullName);
    return createRow(
        parts.getLast(),
        parts.getFirst(),
        parts.subList(1, parts.size() - 1),
        details.get("Comment"),
        details.get("Type"),
        false);
  }

  /** DESCRIBE lists the columns, and then under a heading those that partition the table. */
  private ArrowRows listColumns(List<String> name) {
    List<List<@Nullable Object>> rows = inspectCatalog("DESCRIBE TABLE " + quoteName(name)).rows();
    var columns = operation.describeQuery("SELECT * FROM " + quoteName(name));
    Set<String> partitionNames =
        rows.stream()
            .skip(columns.size())
            .map(
                row ->
                    String.valueOf(
                        row.get(String.valueOf(row.getFirst()).matches("Part \\d+") ? 1 : 0)))
            .collect(Collectors.toSet());
    List<List<@Nullable Object>> result = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      String columnName = columns.get(index).name();
      List<@Nullable Object> row = rows.get(index);
      result.add(
          createRow(
              columnName,
              row.get(2),
              row.get(1),
              !columns.get(index).isNotNull(),
              partitionNames.contains(columnName),
              false,
              false));
    }
    return new ArrowRows(COLUMN_FIELDS, result);
  }

  private Stream<String> listNames(String statement, String pattern) {
    return inspectCatalog(statement + formatFilter(pattern)).rows().stream()
        .map(row -> String.valueOf(row.getFirst()));
  }

  private String getCatalogName() {
    return String.valueOf(inspectCatalog("SHOW CURRENT NAMESPACE").rows().getFirst().getFirst());
  }

  private String getCurrentNamespace() {
    return String.valueOf(inspectCatalog("SHOW CURRENT NAMESPACE").rows().getFirst().getLast());
  }

  private static ArrowRows checkExistence(Supplier<List<@Nullable Object>> lookup) {
    try {
      return createValue(!lookup.get().isEmpty());
    } catch (LinealException e) {
      if (!e.provesState(ErrorCode.TABLE_NOT_FOUND)) {
        throw e;
      }
      return createValue(false);
    }
  }

  private static String formatFilter(String pattern) {
    return pattern.isEmpty() ? "" : " LIKE " + SqlText.quoteString(pattern);
  }

  private static List<String> joinName(String database, String table) {
    return database.isEmpty()
        ? splitName(table)
        : Stream.concat(splitName(database).stream(), Stream.of(table)).toList();
  }

  private String quoteNamespace(String name) {
    return quoteName(name.isEmpty() ? List.of(getCatalogName()) : splitName(name));
  }

  /** The root of the warehouse has the empty name. */
  private static List<String> splitNamespace(String name) {
    return name.isEmpty() ? List.of() : splitName(name);
  }

  private static List<String> splitName(String name) {
    List<String> parts = new ArrayList<>();
    Matcher matcher = NAME_PART.matcher(name);
    int endIndex = -1;
    while (matcher.find()) {
      parts.add(Objects.requireNonNullElse(matcher.group(1), matcher.group(2)).replace("``", "`"));
      endIndex = matcher.end();
    }
    if (endIndex != name.length()) {
      throw new LinealException(ErrorCode.SQL_SYNTAX, "'%s' is not a valid name".formatted(name));
    }
    return parts;
  }

  private static Map<String, @Nullable Object> collectDetails(List<List<@Nullable Object>> rows) {
    Map<String, @Nullable Object> details = new HashMap<>();
    rows.forEach(row -> details.put(String.valueOf(row.get(0)), row.get(1)));
    return details;
  }

  private static ArrowRows createValue(Object value) {
    return new ArrowRows(
        List.of(new Field("value", value instanceof Boolean ? DataType.BOOLEAN : DataType.STRING)),
        List.of(createRow(value)));
  }

  private static List<@Nullable Object> createRow(@Nullable Object... values) {
    return Arrays.asList(values);
  }

  private static List<Field> createFields(String... names) {
    return Stream.of(names)
        .map(
            name ->
                new Field(
                    name,
                    name.equals("namespace")
                        ? DataType.createArray(DataType.STRING)
                        : BOOLEAN_COLUMNS.contains(name) ? DataType.BOOLEAN : DataType.STRING))
        .toList();
  }
}
