package io.lineal.benchmarks.kernels;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.functions.FunctionRegistry;
import io.lineal.functions.Functions;
import io.lineal.functions.RowSelector;
import io.lineal.functions.catalog.Accumulator;
import io.lineal.functions.expression.PageProjector;
import io.lineal.functions.kernel.Environment;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Nanoseconds per row of expressions and aggregates on log-like rows. The setup runs every case, so
 * that shared call sites are as megamorphic as in a worker.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(Page.TARGET_ROW_COUNT)
@Fork(
    value = 1,
    jvmArgs = {"-XX:+UseParallelGC", "-Xms1g", "-XX:+AlwaysPreTouch"})
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
public class ExpressionBenchmark {
  private static final int PAGE_COUNT = 8;
  private static final int GROUP_COUNT = 4;
  private static final Functions FUNCTIONS = FunctionRegistry.create(List.of());
  private static final Environment ENVIRONMENT = new Environment(ZoneOffset.UTC, 0, 0);
  private static final DataType MONEY = DataType.createDecimal(15, 2);
  private static final String LOG_PATTERN =
      "^(\\S+) \\S+ \\S+ \\[([^\\]]+)\\] \"(\\S+) (\\S+) [^\"]*\" (\\d{3}) (\\d+)";

  private static final Expression ID = new Expression.ColumnReference(0, DataType.BIGINT);
  private static final Expression PRICE = new Expression.ColumnReference(1, MONEY);
  private static final Expression RATE = new Expression.ColumnReference(2, MONEY);
  private static final Expression TIME = new Expression.ColumnReference(3, DataType.TIMESTAMP);
  private static final Expression URL = new Expression.ColumnReference(4, DataType.STRING);
  private static final Expression JSON = new Expression.ColumnReference(5, DataType.STRING);
  private static final Expression LOG_LINE = new Expression.ColumnReference(6, DataType.STRING);
  private static final Expression TIME_TEXT = new Expression.ColumnReference(7, DataType.STRING);
  private static final List<DataType> COLUMN_TYPES =
      Stream.of(ID, PRICE, RATE, TIME, URL, JSON, LOG_LINE, TIME_TEXT)
          .map(Expression::type)
          .toList();

  @Param({
    "add",
    "range_filter",
    "in_list",
    "case",
    "salt",
    "decimal_charge",
    "decimal_divide",
    "decimal_round",
    "decimal_sum",
    "count",
    "xxhash_pmod",
    "like",
    "lower",
    "substring",
    "concat",
    "split_part",
    "split",
    "parse_url",
    "json_one_path",
    "json_three_paths",
    "from_json",
    "regexp_four_groups",
    "regexp_replace",
    "year",
    "date_trunc",
    "date_format",
    "to_timestamp",
    "cast_timestamp",
    "md5",
    "percentile"
  })
  public String name = "";

  private List<Page> pages = List.of();
  private Function<Page, Object> operation = page -> page;
  private int pageIndex;

  @Setup
  public void createPages() throws NoSuchFieldException {
    Random random = new Random(1);
    pages = Stream.generate(() -> generatePage(random)).limit(PAGE_COUNT).toList();
    for (String other :
        ExpressionBenchmark.class.getField("name").getAnnotation(Param.class).value()) {
      pages.stream().map(createOperation(other)).forEach(Objects::requireNonNull);
    }
    operation = createOperation(name);
  }

  @Benchmark
  public Object evaluatePage() {
    pageIndex = (pageIndex + 1) % PAGE_COUNT;
    return operation.apply(pages.get(pageIndex));
  }

  private static Function<Page, Object> createOperation(String name) {
    return switch (name) {
      case "add" -> compileProjection(createCall("+", ID, ID));
      case "range_filter" ->
          compileFilter(
              createCall(
                  "and",
                  createCall(">", ID, 300_000),
                  createCall("<", RATE, new BigDecimal("0.05"))));
      case "in_list" -> compileFilter(createCall("in", ID, 1, 20, 300, 4000, 50_000, 600_000));
      case "case" -> compileProjection(createCall("case", createCall(">", ID, 500_000), PRICE, 0));
      case "salt" ->
          compileProjection(createCall("floor", createCall("*", createCall("rand"), 64)));
      case "decimal_charge" ->
          compileProjection(
              createCall(
                  "*", createCall("*", PRICE, createCall("-", 1, RATE)), createCall("+", 1, RATE)));
      case "decimal_divide" -> compileProjection(createCall("/", RATE, PRICE));
      case "decimal_round" -> compileProjection(createCall("round", PRICE, 1));
      case "decimal_sum" -> compileAggregate("sum", PRICE);
      case "count" -> compileAggregate("count");
      case "percentile" -> compileAggregate("percentile_approx", ID, new BigDecimal("0.95"));
      case "xxhash_pmod" -> compileProjection(createCall("pmod", createCall("xxhash64", ID), 1000));
      case "like" -> compileFilter(createCall("like", URL, "%source=mail%"));
      case "lower" -> compileProjection(createCall("lower", URL));
      case "substring" -> compileProjection(createCall("substring", URL, 9, 20));
      case "concat" -> compileProjection(createCall("concat", URL, "|", TIME_TEXT));
      case "split_part" -> compileProjection(createCall("split_part", URL, "/", 4));
      case "split" -> compileProjection(createCall("get_item", createCall("split", URL, "/"), 3));
      case "parse_url" -> compileProjection(createCall("parse_url", URL, "QUERY", "utm_source"));
      case "json_one_path" -> compileProjection(createCall("get_json_object", JSON, "$.device.os"));
      case "json_three_paths" ->
          compileProjection(
              Stream.of("$.user", "$.device.os", "$.latency")
                  .map(path -> createCall("get_json_object", JSON, path))
                  .toArray(Expression[]::new));
      case "from_json" ->
          compileProjection(
              createCall(
                  "from_json", JSON, "user BIGINT, device STRUCT<os: STRING>, tags ARRAY<STRING>"));
      case "regexp_four_groups" ->
          compileProjection(
              Stream.of(1, 2, 4, 5)
                  .map(group -> createCall("regexp_extract", LOG_LINE, LOG_PATTERN, group))
                  .toArray(Expression[]::new));
      case "regexp_replace" -> compileProjection(createCall("regexp_replace", URL, "[0-9]+", "N"));
      case "year" -> compileProjection(createCall("year", TIME));
      case "date_trunc" -> compileProjection(createCall("date_trunc", "hour", TIME));
      case "date_format" -> compileProjection(createCall("date_format", TIME, "yyyy-MM-dd HH:mm"));
      case "to_timestamp" ->
          compileProjection(createCall("to_timestamp", TIME_TEXT, "yyyy-MM-dd HH:mm:ss"));
      case "cast_timestamp" -> compileProjection(createCall("to_timestamp", TIME_TEXT));
      case "md5" -> compileProjection(createCall("md5", URL));
      default -> throw new IllegalArgumentException("Unknown case " + name);
    };
  }

  private static Function<Page, Object> compileProjection(Expression... expressions) {
    return FUNCTIONS.compileProjection(List.of(expressions), ENVIRONMENT)::projectPage;
  }

  private static Function<Page, Object> compileFilter(Expression predicate) {
    RowSelector selector = FUNCTIONS.compilePredicate(predicate, ENVIRONMENT);
    int[] rows = new int[Page.TARGET_ROW_COUNT];
    return page -> selector.selectRows(page, rows);
  }

  private static Function<Page, Object> compileAggregate(String function, Object... arguments) {
    List<Expression> inputs = ((Expression.Call) createCall(function, arguments)).arguments();
    PageProjector projector = FUNCTIONS.compileProjection(inputs, ENVIRONMENT);
    Accumulator accumulator =
        FUNCTIONS.createAccumulator(function, inputs.stream().map(Expression::type).toList());
    int[] groupIds = new Random(2).ints(Page.TARGET_ROW_COUNT, 0, GROUP_COUNT).toArray();
    return page -> {
      accumulator.clear();
      accumulator.addInput(GROUP_COUNT, groupIds, projector.projectPage(page));
      return accumulator.getResults(0, GROUP_COUNT);
    };
  }

  private static Expression createCall(String function, Object... arguments) {
    List<Expression> operands =
        Arrays.stream(arguments).map(ExpressionBenchmark::toExpression).toList();
    Functions.Signature signature = FUNCTIONS.resolveFunction(function, operands);
    List<Expression> cast = new ArrayList<>();
    for (int i = 0; i < operands.size(); i++) {
      DataType type = signature.argumentTypes().get(i);
      cast.add(
          operands.get(i).type().equals(type)
              ? operands.get(i)
              : new Expression.Call("cast", List.of(operands.get(i)), type, null));
    }
    return new Expression.Call(signature.name(), cast, signature.resultType(), null);
  }

  private static Expression toExpression(Object argument) {
    return switch (argument) {
      case Expression expression -> expression;
      case String text -> JavaValues.createLiteral(DataType.STRING, text);
      case BigDecimal decimal -> JavaValues.createLiteral(MONEY, decimal);
      default -> JavaValues.createLiteral(DataType.INT, argument);
    };
  }

  private static Page generatePage(Random random) {
    List<List<Object>> rows =
        Stream.generate(() -> generateRow(random)).limit(Page.TARGET_ROW_COUNT).toList();
    Column[] columns = new Column[COLUMN_TYPES.size()];
    Arrays.setAll(
        columns,
        i ->
            JavaValues.createColumn(
                COLUMN_TYPES.get(i), rows.stream().map(row -> row.get(i)).toList()));
    return new Page(rows.size(), columns);
  }

  private static List<Object> generateRow(Random random) {
    int id = random.nextInt(1_000_000);
    Instant time = Instant.ofEpochSecond(1_700_000_000L + random.nextInt(30_000_000));
    String timeText =
        DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss").format(time.atOffset(ZoneOffset.UTC));
    String path =
        "/Products/"
            + id
            + "?utm_source="
            + List.of("mail", "search", "social").get(id % 3)
            + "&page="
            + random.nextInt(50);
    return List.of(
        id,
        BigDecimal.valueOf(1 + random.nextInt(10_000_000), 2),
        BigDecimal.valueOf(random.nextInt(11), 2),
        time,
        "https://shop.example.com" + path,
        "{\"user\": "
            + id
            + ", \"event\": \"page_view\", \"device\": {\"os\": \"android\", \"version\": \"14.1\"}, \"tags\": [\"a\", \"b\"], \"latency\": "
            + random.nextInt(900)
            + "}",
        "10.0."
            + id % 256
            + ".7 - - ["
            + timeText
            + "] \"GET "
            + path
            + " HTTP/1.1\" 200 "
            + random.nextInt(90_000),
        timeText);
  }
}
