package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Describes for {@code explain} what a source defers, and what keeps it from deferring more. */
record DeferralReport(DeferralContext context) {
  /** {@code chosen} is null if the plan without lookups is cheaper, or the only one. */
  List<String> describePlacement(@Nullable Propagation chosen) {
    String name = context.source().getName();
    List<String> lines = new ArrayList<>();
    Set<ColumnReference> deferred = new HashSet<>();
    for (LogicalNode node : chosen == null ? List.<LogicalNode>of() : chosen.listNodes()) {
      Propagation.Edge edge = Objects.requireNonNull(chosen).getEdge(node);
      if (edge.hasLookup()) {
        deferred.addAll(Objects.requireNonNull(edge.below().trace()).listDeferredColumns());
      }
    }
    if (chosen != null && !deferred.isEmpty()) {
      lines.add(
          "%s defers %s%s"
              .formatted(
                  name,
                  formatColumns(deferred),
                  chosen.isSparse()
                      ? "; only rows that draw or match follow the first shuffle"
                      : describeDensity()));
    } else if (chosen != null && context.source().hasSelection()) {
      lines.add(name + " is deduplicated by its keys, and then scanned again");
    }
    Propagation propagation =
        chosen != null ? chosen : Propagation.propagate(context, new Placement(false, List.of()));
    if (propagation == null) {
      return lines;
    }
    List<String> obstacles = listObstacles(propagation);
    obstacles.forEach(obstacle -> lines.add(name + " cannot defer " + obstacle));
    if (lines.isEmpty()
        && context.hasWideColumn()
        && propagation.listNodes().stream()
            .anyMatch(node -> propagation.getEdge(node).hasLookup())) {
      lines.add(name + " defers nothing, since a lookup is estimated to cost more than it saves");
    }
    return lines;
  }

  private String describeDensity() {
    LogicalNode obstacle = Propagation.findSparseObstacle(context);
    return obstacle == null ? "" : "; " + describeOperator(obstacle) + " needs every row";
  }

  /** Lists the operators that make a shuffle carry a wide column. */
  private List<String> listObstacles(Propagation propagation) {
    List<String> obstacles = new ArrayList<>();
    for (LogicalNode node : propagation.listConsumers()) {
      List<LogicalNode> inputs = ColumnNeeds.listProducers(node);
      Trace above = propagation.getEdge(node).below().trace();
      for (int i = 0; i < inputs.size(); i++) {
        Propagation.Edge edge = propagation.getEdge(inputs.get(i));
        Trace below = edge.below().trace();
        if (below != null
            && !(node instanceof SharedRead)
            && (context.movesRows(node, i) || (below.hasMoved() && !edge.hasLookup()))) {
          List<ColumnReference> lost = Lists.filter(below.listDeferredColumns(), context::isWide);
          if (above != null && above.inputIndexes().contains(i)) {
            lost.removeAll(above.listDeferredColumns());
          }
          if (!lost.isEmpty()) {
            obstacles.add(formatColumns(lost) + " past " + describeOperator(node));
          }
        }
      }
    }
    return Lists.removeDuplicates(obstacles);
  }

  private String describeOperator(LogicalNode node) {
    List<String> names =
        Lists.filter(
            Lists.map(ColumnNeeds.findExaminedColumns(node), context.registry()::getName),
            DeferralReport::isIdentifier);
    return node.getClass().getSimpleName()
        + (names.isEmpty() ? "" : " on " + String.join(", ", Lists.removeDuplicates(names)));
  }

  private String formatColumns(Collection<ColumnReference> columns) {
    List<String> names =
        Lists.map(
            Lists.filter(context.source().getColumns(), columns::contains),
            context.registry()::getName);
    return String.join(
        ", ",
        Lists.removeDuplicates(Lists.map(names, name -> isIdentifier(name) ? name : "(computed)")));
  }

  /** A column without an alias is named after its text, which can have a secret literal. */
  private static boolean isIdentifier(String name) {
    return name.matches("[\\p{L}\\w]+");
  }
}
