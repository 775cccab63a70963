package io.lineal.testing.sql;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.Catalog;
import io.lineal.core.type.DataType;
import io.lineal.planner.Planner;
import io.lineal.planner.stage.PlanningContext;
import io.lineal.testing.sql.EngineResult.Kind;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Runs SQL in this process and reports it in the form that a comparison with Spark needs. */
final class LinealEngine {
  private static final int SLOT_COUNT = 2;

  private final Path directory;
  private final Catalog catalog;

  LinealEngine(Path directory) {
    this.directory = directory;
    catalog = PlanRunner.createCatalog(directory);
  }

  /** Evaluates the rows as one page, and halves a page that fails to find the failing rows. */
  List<EngineResult> evaluateRows(String expression, List<List<String>> rows, String zone) {
    JobPlan plan = null;
    try {
      plan = planQuery(SparkDifferential.createQuery(expression + ", row_index", rows), zone);
      List<String> types = getTypes(plan).subList(0, 1);
      return PlanRunner.runPlan(plan, directory).stream()
          .sorted(Comparator.comparing(row -> (Long) row.getLast()))
          .map(row -> EngineResult.createRows(types, List.of(row.subList(0, 1)), true))
          .toList();
    } catch (RuntimeException | OutOfMemoryError e) {
      EngineResult error = describeError(e, plan != null);
      if (rows.size() == 1 || error.kind() == Kind.REFUSED) {
        return List.of(error);
      }
      int middle = rows.size() / 2;
      List<EngineResult> results =
          new ArrayList<>(evaluateRows(expression, rows.subList(0, middle), zone));
      results.addAll(evaluateRows(expression, rows.subList(middle, rows.size()), zone));
      return results;
    }
  }

  EngineResult runQuery(String sql, String timeZone) {
    JobPlan plan = null;
    try {
      plan = planQuery(sql, timeZone);
      return EngineResult.createRows(getTypes(plan), PlanRunner.runPlan(plan, directory), false);
    } catch (RuntimeException | OutOfMemoryError e) {
      return describeError(e, plan != null);
    }
  }

  private JobPlan planQuery(String sql, String timeZone) {
    // Spark completes a time of day such as '10:11:12' with the current date.
    long submitTimeMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    return Planner.planJob(
        sql,
        catalog,
        PlanRunner.FUNCTIONS,
        Settings.parse(Map.of("time_zone", timeZone)),
        new PlanningContext(Map.of(), SLOT_COUNT, submitTimeMicros, List.of()));
  }

  private static EngineResult describeError(Throwable error, boolean isPlanned) {
    if (!(error instanceof LinealException known) || known.getCode() == ErrorCode.INTERNAL) {
      return EngineResult.createError(Kind.CRASHED, error.toString());
    }
    return EngineResult.createError(isPlanned ? Kind.FAILED : Kind.REFUSED, known.getMessage());
  }

  private static List<String> getTypes(JobPlan plan) {
    return ((StageOutput.Result) plan.stages().getLast().output())
        .fields().stream().map(field -> formatType(field.type())).toList();
  }

  /** Returns the name that Spark's {@code catalogString} gives. */
  private static String formatType(DataType type) {
    return switch (type.kind()) {
      case NULL -> "void";
      case ARRAY -> "array<" + formatType(type.getElementType()) + ">";
      case MAP ->
          "map<" + formatType(type.getKeyType()) + "," + formatType(type.getValueType()) + ">";
      case STRUCT ->
          type.children().stream()
              .map(field -> field.name() + ":" + formatType(field.type()))
              .collect(Collectors.joining(",", "struct<", ">"));
      default -> type.toString().toLowerCase(Locale.ROOT);
    };
  }
}
