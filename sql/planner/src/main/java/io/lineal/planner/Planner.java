package io.lineal.planner;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.RevisionRequest;
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.PlannerSettings;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.ViewAccess;
import io.lineal.functions.Functions;
import io.lineal.functions.kernel.Environment;
import io.lineal.planner.analyzer.statement.ScriptAnalyzer;
import io.lineal.planner.draw.SeededDraws;
import io.lineal.planner.guess.LayoutCheck;
import io.lineal.planner.guess.TextOrderCheck;
import io.lineal.planner.inspection.ResultRows;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.optimizer.Optimizer;
import io.lineal.planner.parser.ScriptParser;
import io.lineal.planner.parser.ScriptSettings;
import io.lineal.planner.parser.SourceText;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.session.CacheUsage;
import io.lineal.planner.session.SessionState;
import io.lineal.planner.stage.PlanningContext;
import io.lineal.planner.statistics.Measurements;
import io.lineal.planner.statistics.Pilot;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts a SQL script to a graph of stages. */
public final class Planner {
  /** A job, and the state that its session has once it has succeeded. */
  public record PlannedStatements(JobPlan plan, SessionState session) {}

  /** The columns of a result, if there is one, and the session's state after the statements. */
  public record DescribedStatements(
      List<ColumnDescription> columns,
      @Nullable ResultRows inspection,
      SessionState session,
      CacheUsage cacheUsage) {}

  private Planner() {}

  /**
   * Plans a script without changing any table.
   *
   * @throws LinealException with the line and column of SQL that is invalid or not supported
   */
  public static JobPlan planJob(
      String sql,
      Catalog catalog,
      Functions functions,
      Settings settings,
      PlanningContext context) {
    return planJob(sql, new SessionState(settings), catalog, functions, context);
  }

  /** Plans a script that can use the temporary views and the namespace of {@code session}. */
  public static JobPlan planJob(
      String sql,
      SessionState session,
      Catalog catalog,
      Functions functions,
      PlanningContext context) {
    List<Statement> statements =
        limitDepth(() -> ScriptParser.parseScript(sql, context.parameters()));
    JobPlan plan =
        planStatements(statements, new SourceText(sql), session, catalog, functions, context)
            .plan();
    if (statements.stream().allMatch(Planner::endsWithJob)) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "The script has no query, and changes no table, view or namespace");
    }
    return plan;
  }

  private static boolean endsWithJob(Statement statement) {
    return ScriptSettings.isPreamble(statement)
        || statement instanceof Statement.DeclareVariable
        || statement instanceof Statement.CreateView
        || statement instanceof Statement.Commit;
  }

  /**
   * Plans the next statements of a session as one job, and changes nothing.
   *
   * @param source has the text at the positions of the statements' nodes
   */
  public static PlannedStatements planStatements(
      List<Statement> statements,
      SourceText source,
      SessionState session,
      Catalog catalog,
      Functions functions,
      PlanningContext context) {
    Settings settings = ScriptSettings.applyTimeZone(statements, session.settings());
    ColumnRegistry registry = new ColumnRegistry();
    ExpressionFactory factory = createFactory(functions, settings, context);
    ScriptAnalyzer analyzer =
        new ScriptAnalyzer(source, session.withSettings(settings), catalog, registry, factory);
    Supplier<PlanSelector.SelectedPlan> planning =
        () -> {
          statements.forEach(analyzer::analyzeStatement);
          List<QueryOutput> outputs = analyzer.createOutputs();
          LayoutCheck.checkOutputs(outputs);
          TextOrderCheck.checkOutputs(outputs);
          prefetchStatistics(outputs);
          List<QueryOutput> optimized =
              new Optimizer(registry, factory.withScript(outputs), settings)
                  .optimizeOutputs(
                      SeededDraws.bindCalls(
                          outputs, analyzer.getGeneratedSeeds(), registry, factory));
          Settings stageSettings = avoidRefutedSpeculation(settings, catalog, context);
          return new RevisablePlanner(source, registry, factory, stageSettings, context)
              .planStages(optimized);
        };
    RevisionRequest revision = context.revision();
    Measurements measurements =
        new Measurements(
            settings.getValue(SqlSettings.TIME_ZONE),
            revision == null ? List.of() : revision.measuredSizes(),
            new Pilot(catalog, factory, settings, context.slotCount()));
    PlanSelector.SelectedPlan selection =
        limitDepth(() -> context.digestKey().runPlanning(() -> measurements.runPlanning(planning)));
    Metastore metastore = catalog.findMetastore();
    JobPlan plan =
        new JobPlan(
            source.getScript(),
            selection.planned().stages(),
            settings,
            context.submitTimeMicros(),
            context.jarUris(),
            metastore == null || session.caches().targetKey() != null
                ? null
                : metastore.createUpdate(),
            List.of(),
            null,
            metastore == null ? ViewAccess.NONE : metastore.getViews().describeAccess(),
            analyzer.findLiteralNameOffsets(source.getScript()),
            selection.planned().sizeChecks(),
            selection.deferralNotes());
    return new PlannedStatements(plan, analyzer.getSession());
  }

  /** Returns the columns of the statements' result, without optimizing or running them. */
  public static DescribedStatements describeStatements(
      List<Statement> statements,
      SourceText source,
      SessionState session,
      Catalog catalog,
      Functions functions,
      PlanningContext context) {
    Settings settings = ScriptSettings.applyTimeZone(statements, session.settings());
    ScriptAnalyzer analyzer =
        new ScriptAnalyzer(
            source,
            session.withSettings(settings),
            catalog,
            new ColumnRegistry(),
            createFactory(functions, settings, context));
    return limitDepth(
        () -> {
          statements.forEach(analyzer::analyzeStatement);
          return new DescribedStatements(
              analyzer.describeResult(),
              analyzer.findInspectionResult(),
              analyzer.getSession(),
              analyzer.describeCacheUsage());
        });
  }

  /** A single table has no other to overlap with, and its plan may need no statistics. */
  private static void prefetchStatistics(List<QueryOutput> outputs) {
    List<Catalog.Table> tables =
        Plans.listAllNodes(Lists.map(outputs, QueryOutput::plan)).stream()
            .flatMap(
                node ->
                    node instanceof LogicalNode.Scan scan
                        ? Stream.of(scan.table())
                        : Stream.empty())
            .distinct()
            .toList();
    if (tables.size() > 1) {
      tables.forEach(Catalog.Table::prefetchStatistics);
    }
  }

  private static ExpressionFactory createFactory(
      Functions functions, Settings settings, PlanningContext context) {
    return new ExpressionFactory(
        functions,
        new Environment(settings.getValue(SqlSettings.TIME_ZONE), context.submitTimeMicros(), 0));
  }

  static <T> T limitDepth(Supplier<T> recursion) {
    try {
      return recursion.get();
    } catch (StackOverflowError e) {
      // A chain of thousands of operators passes the parser's limit on parentheses.
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The script nests operators too deeply; split it into several statements");
    }
  }

  private static Settings avoidRefutedSpeculation(
      Settings settings, Catalog catalog, PlanningContext context) {
    Metastore metastore = catalog.findMetastore();
    return metastore != null
            && settings.getValue(PlannerSettings.DISTINCT_SPECULATION)
                == PlannerSettings.SpeculationMode.AUTO
            && metastore.getSnapshots().hasRefutedSpeculation(context.submitTimeMicros() / 1000)
        ? settings.withValue(PlannerSettings.DISTINCT_SPECULATION, "never")
        : settings;
  }
}
