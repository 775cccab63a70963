import java.io.*;
import java.time.*;
import java.time.temporal.ChronoUnit;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.InterpretedProjection;
import org.apache.spark.sql.catalyst.plans.logical.*;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.catalyst.util.MapData;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.types.*;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The child process of SparkProcess. It reads serialized requests (id, time zone, SQL) from standard
 * input until that ends, and writes responses (id, column types, rows) to standard output. A row is
 * a list of values or an error message. If analysis fails, the types are an error message too.
 */
public final class SparkEvaluator {
  private static final Map<String, SparkSession> SESSIONS = new ConcurrentHashMap<>();

  public static void main(String[] arguments) throws Exception {
    ObjectOutputStream output = new ObjectOutputStream(System.out);
    output.flush();
    System.setOut(System.err);
    SparkSession root =
        SparkSession.builder()
            .master("local[2]")
            .config("spark.ui.enabled", "false")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.sql.shuffle.partitions", "1")
            .config("spark.sql.adaptive.enabled", "false")
            .config("spark.sql.codegen.wholeStage", "false")
            .config("spark.sql.codegen.factoryMode", "NO_CODEGEN")
            // This rule evaluates a projection of VALUES, and stops at the first row that fails.
            .config(
                "spark.sql.optimizer.excludedRules",
                "org.apache.spark.sql.catalyst.optimizer.ConvertToLocalRelation")
            .getOrCreate();
    ExecutorService executor = Executors.newCachedThreadPool();
    try (ObjectInputStream input = new ObjectInputStream(System.in)) {
      while (true) {
        List<?> request = (List<?>) input.readObject();
        executor.execute(() -> writeResponse(output, answerRequest(root, request)));
      }
    } catch (EOFException e) {
      System.exit(0);
    }
  }

  private static synchronized void writeResponse(ObjectOutputStream output, List<?> response) {
    try {
      output.writeObject(response);
      output.reset();
      output.flush();
    } catch (IOException e) {
      System.exit(1);
    }
  }

  private static List<?> answerRequest(SparkSession root, List<?> request) {
    SparkSession session =
        SESSIONS.computeIfAbsent(
            (String) request.get(1),
            zone -> {
              SparkSession created = root.newSession();
              created.conf().set("spark.sql.session.timeZone", zone);
              return created;
            });
    SparkSession.setActiveSession(session);
    QueryExecution query;
    try {
      query = session.sql((String) request.get(2)).queryExecution();
    } catch (Throwable e) {
      return List.of(request.get(0), describeError(e), List.of());
    }
    StructType schema = query.analyzed().schema();
    List<String> types =
        Arrays.stream(schema.fields()).map(field -> field.dataType().catalogString()).toList();
    List<Object> rows = new ArrayList<>();
    try {
      LogicalPlan leaf = query.optimizedPlan();
      while (leaf instanceof Project project) {
        leaf = project.child();
      }
      List<InternalRow> inputs =
          switch (leaf) {
            case LocalRelation relation -> CollectionConverters.asJava(relation.data());
            case OneRowRelation _ -> List.of(InternalRow.empty());
            default -> null;
          };
      if (inputs == null) {
        // Without this, a task reads the time zone of the JVM instead of the session's.
        Arrays.stream(
                SQLExecution.withSQLConfPropagated(
                    query.sparkSession(), () -> query.executedPlan().executeCollect()))
            .forEach(row -> rows.add(convertValue(row, schema)));
      } else {
        inputs.forEach(row -> rows.add(evaluateRow(query.optimizedPlan(), row, schema)));
      }
    } catch (Throwable e) {
      rows.add(describeError(e));
    }
    return List.of(request.get(0), types, rows);
  }

  private static Object evaluateRow(LogicalPlan plan, InternalRow row, StructType schema) {
    try {
      return convertValue(applyProjections(plan, row), schema);
    } catch (Throwable e) {
      return describeError(e);
    }
  }

  /** Interprets the projections, which is far quicker than starting a job. */
  @SuppressWarnings("unchecked")
  private static InternalRow applyProjections(LogicalPlan plan, InternalRow row) {
    if (!(plan instanceof Project project)) {
      return row;
    }
    InterpretedProjection projection =
        new InterpretedProjection(
            (Seq<Expression>) (Seq<?>) project.projectList(), project.child().output());
    projection.initialize(0);
    return projection.apply(applyProjections(project.child(), row));
  }

  /** Returns the value as Lineal's JavaValues boxes it. */
  private static Object convertValue(Object value, DataType type) {
    if (value == null) {
      return null;
    }
    return switch (type) {
      case StructType struct ->
          IntStream.range(0, struct.size())
              .mapToObj(
                  i -> {
                    DataType field = struct.fields()[i].dataType();
                    InternalRow row = (InternalRow) value;
                    return convertValue(row.isNullAt(i) ? null : row.get(i, field), field);
                  })
              .toList();
      case ArrayType array -> convertElements((ArrayData) value, array.elementType());
      case MapType map -> {
        List<Object> keys = convertElements(((MapData) value).keyArray(), map.keyType());
        List<Object> values = convertElements(((MapData) value).valueArray(), map.valueType());
        yield IntStream.range(0, keys.size())
            .mapToObj(i -> Arrays.asList(keys.get(i), values.get(i)))
            .toList();
      }
      case DecimalType decimal -> {
        java.math.BigDecimal number = ((Decimal) value).toJavaBigDecimal();
        yield number.scale() > decimal.scale() ? number : number.setScale(decimal.scale());
      }
      case DateType _ -> LocalDate.ofEpochDay((Integer) value);
      case TimestampType _ -> Instant.EPOCH.plus((Long) value, ChronoUnit.MICROS);
      case TimestampNTZType _ ->
          LocalDate.EPOCH.atStartOfDay().plus((Long) value, ChronoUnit.MICROS);
      case FloatType _, DoubleType _ -> ((Number) value).doubleValue();
      case BooleanType _, BinaryType _ -> value;
      default -> value instanceof Number number ? (Object) number.longValue() : value.toString();
    };
  }

  private static List<Object> convertElements(ArrayData array, DataType type) {
    return IntStream.range(0, array.numElements())
        .mapToObj(i -> convertValue(array.isNullAt(i) ? null : array.get(i, type), type))
        .toList();
  }

  private static String describeError(Throwable error) {
    return error.getMessage() == null ? error.toString() : error.getMessage();
  }
}
