package io.lineal.planner;

import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.InputFile;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableDeclaration;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableVersion;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.functions.FunctionRegistry;
import io.lineal.planner.stage.PlanningContext;
import java.time.LocalDateTime;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tables that have a schema and statistics, but no files. */
final class TestCatalog implements Catalog {
  private record TestTable(
      String name, long rowCount, List<Field> schema, List<@Nullable Long> distinctCounts)
      implements Table {
    @Override
    public List<Field> getSchema() {
      return schema;
    }

    @Override
    public long estimateRowCount() {
      return rowCount;
    }

    @Override
    public ColumnStatistics estimateStatistics(int column) {
      DataType type = schema.get(column).type();
      // The timestamps of a table named events cover the 30 days from 2026-12-01.
      return type.equals(DataType.TIMESTAMP_NTZ) && name.equals("events")
          ? new ColumnStatistics(
              rowCount * 8,
              null,
              JavaValues.createLiteral(type, LocalDateTime.of(2026, 12, 1, 0, 0)),
              JavaValues.createLiteral(type, LocalDateTime.of(2026, 12, 31, 0, 0)))
          : new ColumnStatistics(rowCount * 8, distinctCounts.get(column), null, null);
    }

    @Override
    public TableScan planScan(List<Integer> columns, Expression pruningPredicate) {
      InputFile file =
          new InputFile("file:///" + name, rowCount * schema.size() * 4, "1", Map.of());
      return new TableScan(
          name,
          file.uri(),
          null,
          FileFormat.PARQUET,
          Map.of(),
          schema,
          Map.of(),
          List.of(file),
          columns,
          pruningPredicate);
    }
  }

  private static final Map<String, DataType> TYPES =
      Map.of(
          "int",
          DataType.INT,
          "bigint",
          DataType.BIGINT,
          "double",
          DataType.DOUBLE,
          "string",
          DataType.STRING,
          "boolean",
          DataType.BOOLEAN,
          "timestamp",
          DataType.TIMESTAMP_NTZ,
          "date",
          DataType.DATE,
          "decimal",
          DataType.createDecimal(12, 2),
          "array",
          DataType.createArray(DataType.INT));

  final Set<String> sampledTableNames = new HashSet<>();
  private final Map<String, Table> tables = new HashMap<>();

  /** Returns the tables of the attribution job, and the general tables {@code t} and {@code u}. */
  static TestCatalog create(long clickCount) {
    return new TestCatalog()
        .addTable(
            "clicks",
            clickCount,
            "click_id bigint %d, visitor_id bigint, campaign_id int 20000, channel string 6, country string 10,"
                    .formatted(clickCount)
                + " landing_url string, user_agent string, cost_micros bigint, click_ts timestamp, is_valid boolean")
        .addTable(
            "orders",
            clickCount / 10,
            "order_id bigint, visitor_id bigint, order_ts timestamp, revenue decimal, status string")
        .addTable("hot_visitors", 1000, "visitor_id bigint")
        .addTable("salts", 64, "salt int")
        .addTable(
            "t",
            100_000_000,
            "a int 1000000, b bigint, c string 50, d double, day date 30, items array")
        .addTable("u", 50_000_000, "a int 1000000, e bigint, f string");
  }

  /**
   * Adds a table; each element of {@code columns} is a name, a type and optionally a distinct
   * count.
   */
  TestCatalog addTable(String name, long rowCount, String columns) {
    List<String[]> words = Stream.of(columns.split(", ")).map(column -> column.split(" ")).toList();
    tables.put(
        name,
        new TestTable(
            name,
            rowCount,
            words.stream().map(column -> new Field(column[0], TYPES.get(column[1]))).toList(),
            words.stream()
                .map(column -> column.length > 2 ? Long.valueOf(column[2]) : null)
                .toList()));
    return this;
  }

  /** Plans {@code sql}; each setting is {@code key=value}. */
  JobPlan planJob(String sql, String... settings) {
    Map<String, String> values = new HashMap<>();
    Stream.of(settings)
        .map(setting -> setting.split("="))
        .forEach(pair -> values.put(pair[0], pair[1]));
    PlanningContext context =
        new PlanningContext(
            Map.of("run_date", "2026-12-01", "count", "7", "text", "x' OR 'y"), 16, 0, List.of());
    return Planner.planJob(
        sql, this, FunctionRegistry.create(List.of()), Settings.parse(values), context);
  }

  @Override
  public List<Page> sampleRanges(TableScan scan, int rangeCount, int maxRowCount) {
    sampledTableNames.add(scan.tableName());
    return List.of();
  }

  @Override
  public Table findTable(String name, TableVersion version) {
    return tables.get(name.toLowerCase(Locale.ROOT));
  }

  @Override
  public TableTarget planWrite(
      String name, TableTarget.WriteMode mode, TableDeclaration declaration, boolean readByJob) {
    boolean keepsSchema = tables.containsKey(name) && !mode.definesTable();
    List<Field> schema = keepsSchema ? tables.get(name).getSchema() : declaration.schema();
    TableLayout layout =
        new TableLayout(
            schema, Map.of(), Objects.requireNonNullElse(declaration.partitionFields(), List.of()));
    return new TableTarget(name, mode, "file:///" + name, layout).withMode(mode, readByJob);
  }
}
