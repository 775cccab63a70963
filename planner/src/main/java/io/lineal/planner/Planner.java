package io.lineal.planner;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.settings.PlannerSettings;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.table.Catalog;
import io.lineal.functions.Functions;
import io.lineal.planner.analyzer.ScriptAnalyzer;
import io.lineal.planner.draw.SeededDraws;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.optimizer.LateMaterialization;
import io.lineal.planner.optimizer.Optimizer;
import io.lineal.planner.optimizer.SharedPlanReduction;
import io.lineal.planner.parser.ScriptParser;
import io.lineal.planner.parser.SourceText;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.stage.StagePlanner;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Converts a SQL script to a graph of stages. */
public final class Planner {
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
    SourceText source = new SourceText(sql);
    ColumnRegistry registry = new ColumnRegistry();
    ExpressionFactory factory =
        new ExpressionFactory(
            functions,
            new Functions.Environment(
                settings.getValue(SqlSettings.TIME_ZONE), context.submitTimeMicros(), 0));
    try {
      List<Statement> statements = ScriptParser.parseScript(sql, context.parameters());
      List<QueryOutput> outputs =
          ScriptAnalyzer.analyzeScript(statements, source, catalog, registry, factory, settings);
      List<QueryOutput> optimized =
          new Optimizer(registry, factory.withScript(outputs), settings)
              .optimizeOutputs(SeededDraws.bindCalls(outputs, registry, factory));
      List<StagePlan> stages =
          planCheapestStages(
              optimized,
              settings,
              () -> new LateMaterialization(registry, factory),
              new SharedPlanReduction(registry, factory, settings, context.hasRemoteWorkers()),
              () -> new StagePlanner(source, registry, factory, settings, context));
      return new JobPlan(sql, stages, settings, context.submitTimeMicros(), context.jarUris());
    } catch (StackOverflowError e) {
      // A chain of thousands of operators passes the parser's limit on parentheses.
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The script nests operators too deeply; split it into several statements");
    }
  }

  /** Plans the stages with each permitted degree of late materialization; returns the cheapest. */
  private static List<StagePlan> planCheapestStages(
      List<QueryOutput> outputs,
      Settings settings,
      Supplier<LateMaterialization> rewriteFactory,
      SharedPlanReduction reduction,
      Supplier<StagePlanner> plannerFactory) {
    List<SharedPlan> sharedPlans = Plans.listSharedPlans(Lists.map(outputs, QueryOutput::plan));
    Map<SharedPlan, LogicalNode> originals =
        Lists.zipToMap(sharedPlans, Lists.map(sharedPlans, SharedPlan::getPlan));
    StagePlanner earlyPlanner = plannerFactory.get();
    List<StagePlan> cheapestStages = earlyPlanner.planStages(reduction.rewriteOutputs(outputs));
    PlannerSettings.LateMaterialization mode =
        settings.getValue(PlannerSettings.LATE_MATERIALIZATION);
    double leastCost = earlyPlanner.getCost();
    List<Boolean> keyLookupChoices =
        switch (mode) {
          case NEVER -> List.of();
          case OUTPUT -> List.of(false);
          case AUTO, ALWAYS -> List.of(false, true);
        };
    for (boolean looksUpKeys : keyLookupChoices) {
      originals.forEach(SharedPlan::setPlan);
      List<QueryOutput> lateOutputs = rewriteFactory.get().rewriteOutputs(outputs, looksUpKeys);
      if (lateOutputs == null) {
        break;
      }
      StagePlanner latePlanner = plannerFactory.get();
      List<StagePlan> lateStages = latePlanner.planStages(reduction.rewriteOutputs(lateOutputs));
      if (mode != PlannerSettings.LateMaterialization.AUTO || latePlanner.getCost() < leastCost) {
        cheapestStages = lateStages;
        leastCost = latePlanner.getCost();
      }
    }
    return cheapestStages;
  }
}
