package io.lineal.planner.logical;

import io.lineal.planner.logical.LogicalNode.ActiveRows;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.RowLookup;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.SourceRead;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Union;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * How a script's outputs read one {@link RowSource}. Each read produces only its own columns, so
 * one of them, the checking read, also evaluates the columns that can fail, and verifies what the
 * source's selections have speculated.
 */
public final class SourceUsage {
  /**
   * Where a read is in the plan.
   *
   * @param isLimited whether a LIMIT above it may end the job before it has seen all rows
   * @param isPrunable whether a join above it may skip row groups at run time
   */
  private record Position(int commitGroup, boolean isLimited, boolean isPrunable) {}

  private record Read(SourceRead node, Position position) {}

  private record Visit(SharedPlan shared, Position position) {}

  private final List<Read> plainReads = new ArrayList<>();
  private final List<Read> sparseReads = new ArrayList<>();
  private final List<Read> lookupReads = new ArrayList<>();
  private boolean reshufflesActiveRows;
  private @Nullable SourceRead completeRead;

  public static Map<RowSource, SourceUsage> analyzeOutputs(
      List<QueryOutput> outputs, ToDoubleFunction<SourceRead> estimateWidth) {
    Map<RowSource, SourceUsage> usages = new LinkedHashMap<>();
    Set<Visit> visits = new HashSet<>();
    outputs.forEach(
        output ->
            visitNode(
                output.plan(), new Position(output.commitGroup(), false, false), usages, visits));
    usages.forEach((source, usage) -> usage.chooseCompleteRead(source, estimateWidth));
    return usages;
  }

  private static void visitNode(
      LogicalNode plan, Position position, Map<RowSource, SourceUsage> usages, Set<Visit> visits) {
    Function<SourceRead, SourceUsage> getUsage =
        read -> usages.computeIfAbsent(read.source(), _ -> new SourceUsage());
    Position inputPosition = findInputPosition(plan, position);
    List<LogicalNode> inputs = plan.getInputs();
    switch (plan) {
      case SourceRead read -> getUsage.apply(read).plainReads.add(new Read(read, position));
      case ActiveRows node -> {
        getUsage.apply(node.input()).sparseReads.add(new Read(node.input(), position));
        inputs = node.others();
      }
      case RowLookup lookup -> {
        SourceUsage usage = getUsage.apply(lookup.read());
        usage.lookupReads.add(new Read(lookup.read(), position));
        usage.reshufflesActiveRows |=
            lookup.restoresRows()
                && Plans.listNodes(lookup.input()).stream().noneMatch(ActiveRows.class::isInstance);
      }
      case SharedRead read when visits.add(new Visit(read.source(), inputPosition)) ->
          inputs = List.of(read.source().getPlan());
      default -> {}
    }
    inputs.forEach(input -> visitNode(input, inputPosition, usages, visits));
  }

  private static Position findInputPosition(LogicalNode plan, Position position) {
    boolean isPrunable =
        switch (plan) {
          case Join join when join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI -> true;
          case Join _, Filter _, Project _, Union _, Explode _, BroadcastHint _ ->
              position.isPrunable();
          default -> false;
        };
    boolean isLimit = plan instanceof Limit || (plan instanceof TopN top && top.limit() == 0);
    return new Position(position.commitGroup(), position.isLimited() || isLimit, isPrunable);
  }

  /** Prefers the read with the widest columns, since it decodes most of the checked ones anyway. */
  private void chooseCompleteRead(RowSource source, ToDoubleFunction<SourceRead> estimateWidth) {
    Read first = getFirstRead();
    // Without deferral, the rows that the join prunes raise no error either.
    if (first.position().isPrunable() && !source.hasSelection() && plainReads.size() == 1) {
      return;
    }
    completeRead =
        Lists.concat(lookupReads, plainReads).stream()
            .filter(read -> !read.position().isLimited())
            .filter(read -> read.position().commitGroup() == first.position().commitGroup())
            .map(Read::node)
            .max(Comparator.comparingDouble(estimateWidth))
            .orElse(null);
  }

  private Read getFirstRead() {
    return Collections.min(
        Lists.concat(sparseReads, plainReads),
        Comparator.comparingInt(read -> read.position().commitGroup()));
  }

  /** Returns whether the checking read sees all rows, before any commit that depends on one. */
  public boolean hasCompleteRead() {
    return completeRead != null;
  }

  @SuppressWarnings("ReferenceEquality") // Equal reads can be in different positions.
  public boolean isCheckingRead(SourceRead read) {
    return read == (completeRead != null ? completeRead : getFirstRead().node());
  }

  /** Returns whether all rows reach their consumers through the source's {@link ActiveRows}. */
  public boolean isOnlySparse() {
    return plainReads.isEmpty();
  }

  /** Returns whether the active rows are in a shared plan, and so are shuffled before a lookup. */
  public boolean reshufflesActiveRows() {
    return reshufflesActiveRows;
  }
}
