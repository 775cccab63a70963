package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.file.FileFormat;
import io.lineal.core.plan.Determinism;
import io.lineal.core.table.Catalog;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Range;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Values;
import io.lineal.planner.logical.LogicalNode.Window;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Constructors and traversals of logical plans. Traversals do not enter shared plans. */
public final class Plans {
  private Plans() {}

  public static LogicalNode addFilter(LogicalNode input, Collection<Expression> conjuncts) {
    return conjuncts.isEmpty() ? input : new Filter(input, List.copyOf(conjuncts));
  }

  /** Returns {@code input} with all its columns and further computed ones. */
  public static LogicalNode addColumns(LogicalNode input, List<Assignment> assignments) {
    return assignments.isEmpty()
        ? input
        : new Project(
            input, Lists.concat(Assignment.createIdentities(input.getColumns()), assignments));
  }

  public static Project renameColumns(
      LogicalNode input, List<? extends Expression> sources, List<ColumnReference> columns) {
    return new Project(
        input,
        IntStream.range(0, columns.size())
            .mapToObj(i -> new Assignment(columns.get(i), sources.get(i)))
            .toList());
  }

  public static Aggregate createDistinct(LogicalNode input, Collection<ColumnReference> columns) {
    return new Aggregate(input, Lists.removeDuplicates(columns), List.of());
  }

  /** Returns the nodes of {@code plan}, each before its inputs. */
  public static List<LogicalNode> listNodes(LogicalNode plan) {
    List<LogicalNode> nodes = new ArrayList<>(List.of(plan));
    for (int i = 0; i < nodes.size(); i++) {
      nodes.addAll(nodes.get(i).getInputs());
    }
    return nodes;
  }

  /** Like {@link #listNodes}, but also returns the nodes of shared plans, after their readers. */
  public static List<LogicalNode> listAllNodes(List<LogicalNode> roots) {
    return Lists.flatMap(
        Lists.concat(roots, Lists.map(listSharedPlans(roots), SharedPlan::getPlan)),
        Plans::listNodes);
  }

  public static boolean hasJoin(LogicalNode plan) {
    return listNodes(plan).stream().anyMatch(LogicalNode.Join.class::isInstance);
  }

  public static List<SharedRead> listSharedReads(LogicalNode plan) {
    return Lists.map(
        Lists.filter(listNodes(plan), SharedRead.class::isInstance), SharedRead.class::cast);
  }

  public static LogicalNode rewriteBottomUp(LogicalNode plan, UnaryOperator<LogicalNode> rule) {
    return rule.apply(plan.mapInputs(input -> rewriteBottomUp(input, rule)));
  }

  /** Replaces a node that has columns, and therefore equals no other node of {@code plan}. */
  public static LogicalNode replaceNode(
      LogicalNode plan, LogicalNode original, LogicalNode replacement) {
    return plan.equals(original)
        ? replacement
        : plan.mapInputs(input -> replaceNode(input, original, replacement));
  }

  /** Returns the columns of enclosing queries that {@code plan} refers to. */
  public static Set<ColumnReference> findOuterColumns(LogicalNode plan) {
    List<LogicalNode> nodes = listNodes(plan);
    Set<ColumnReference> columns =
        Expressions.getColumns(Lists.flatMap(nodes, LogicalNode::getExpressions));
    nodes.forEach(node -> node.getDefinedColumns().forEach(columns::remove));
    return columns;
  }

  public static boolean hasVolatileCall(LogicalNode node) {
    return node.getExpressions().stream().anyMatch(Expressions::isVolatile);
  }

  /** Returns whether the operator numbers its rows, so that no row may be removed below it. */
  public static boolean numbersRows(LogicalNode node) {
    return Expressions.findVolatileCalls(node.getExpressions()).stream()
        .anyMatch(call -> call.function().equals(RowOrder.POSITION_FUNCTION));
  }

  /** Returns whether the operator itself gives the same rows each time that it is evaluated. */
  public static boolean isRepeatable(LogicalNode node) {
    return switch (node) {
      case Limit _, TopN _ -> false;
      case Window window ->
          window.functions().stream()
              .allMatch(
                  call ->
                      !call.dependsOnTieOrder() && call.determinism() == Determinism.DETERMINISTIC);
      case Aggregate aggregate ->
          aggregate.aggregations().stream()
              .allMatch(call -> call.signature().determinism() == Determinism.DETERMINISTIC);
      default -> !hasVolatileCall(node);
    };
  }

  /** Returns whether evaluating {@code plan} twice is correct and cheaper than storing its rows. */
  public static boolean isCheapToRepeat(LogicalNode plan) {
    // Text is parsed in full by each scan.
    return isScanPipeline(plan, Plans::isParquet);
  }

  public static boolean isParquet(Catalog.Table table) {
    return table.planScan(List.of(), Expressions.FALSE).format() == FileFormat.PARQUET;
  }

  /**
   * Returns whether {@code plan} computes each row from one row of an accepted scan or a constant.
   */
  public static boolean isScanPipeline(LogicalNode plan, Predicate<Catalog.Table> isAccepted) {
    return switch (plan) {
      case Scan scan -> isAccepted.test(scan.table());
      case Values _, Range _, SharedRead _, Filter _, Project _, Union _, BroadcastHint _ ->
          !hasVolatileCall(plan)
              && plan.getInputs().stream().allMatch(input -> isScanPipeline(input, isAccepted));
      default -> false;
    };
  }

  /** Returns the shared plans that {@code roots} read, each after all shared plans that read it. */
  public static List<SharedPlan> listSharedPlans(List<LogicalNode> roots) {
    Set<SharedPlan> producersFirst = new LinkedHashSet<>();
    roots.forEach(root -> collectSharedPlans(root, producersFirst));
    return new ArrayList<>(producersFirst).reversed();
  }

  private static void collectSharedPlans(LogicalNode plan, Set<SharedPlan> producersFirst) {
    for (SharedRead read : listSharedReads(plan)) {
      if (!producersFirst.contains(read.source())) {
        collectSharedPlans(read.source().getPlan(), producersFirst);
        producersFirst.add(read.source());
      }
    }
  }

  /**
   * Returns an action that restores the present definitions of the shared plans below {@code plan}.
   */
  public static Runnable saveSharedPlans(LogicalNode plan) {
    List<SharedPlan> sharedPlans = listSharedPlans(List.of(plan));
    Map<SharedPlan, LogicalNode> originals =
        Lists.zipToMap(sharedPlans, Lists.map(sharedPlans, SharedPlan::getPlan));
    return () -> originals.forEach(SharedPlan::setPlan);
  }
}
