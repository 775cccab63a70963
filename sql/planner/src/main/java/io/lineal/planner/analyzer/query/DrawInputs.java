package io.lineal.planner.analyzer.query;

import io.lineal.core.Digests;
import io.lineal.core.expression.CallId;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.file.FileList;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableScan;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SeededCalls;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.session.CacheUsage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Selects the relations whose rows a session stores before it runs a seeded draw.
 *
 * <p>A draw repeats if its input rows do, which no plan can show for a Python map or a function
 * with {@code asNondeterministic}. So the result of such a function is stored. That takes a job of
 * its own, and the reading job may read a relation below the function again, as in {@code
 * ids.join(ids.mapInPandas(f))}. So each relation below that differs between jobs is stored first.
 * See journal/stored-draw-inputs.md.
 */
final class DrawInputs {
  /** {@code id} is the key of a DataFrame step, or names a view. */
  record Candidate(String id, FrameRows rows) {}

  /** Each follows those that it reads. */
  private final List<Candidate> candidates = new ArrayList<>();

  private final Set<CallId> varyingCallIds = new HashSet<>();
  private final Map<SharedPlan, String> viewTexts = new HashMap<>();
  private final Map<String, List<String>> versionsByCacheName = new HashMap<>();

  /** A name can be registered again. An inline function is part of its step. */
  private final Map<CallId, String> registeredCodeUris = new HashMap<>();

  void addCandidate(String id, FrameRows rows) {
    candidates.add(new Candidate(id, rows));
  }

  /** A cache stands for the versions that it has read, so that caching an input changes no key. */
  void addCache(String scanName, List<String> versions) {
    versionsByCacheName.put(scanName, versions);
  }

  void addView(SharedPlan plan, String text) {
    viewTexts.put(plan, text);
  }

  void addCall(PythonFunction function, boolean isRegistered, Expression expression) {
    if (!(expression instanceof Call call) || call.callId() == null) {
      return;
    }
    if (function.mayVaryBetweenJobs()) {
      varyingCallIds.add(call.callId());
    }
    if (isRegistered) {
      registeredCodeUris.put(call.callId(), function.codeUri());
    }
  }

  /** Returns the next relation to store for the draws in {@code roots}, or null. */
  @Nullable Candidate findNext(Supplier<List<LogicalNode>> roots) {
    if (varyingCallIds.isEmpty()) {
      return null;
    }
    List<LogicalNode> nodes = Plans.listAllNodes(roots.get());
    Set<CallId> callIds =
        findVaryingCalls(
            Lists.flatMap(
                Lists.filter(
                    nodes, node -> !SeededCalls.findCalls(node.getExpressions()).isEmpty()),
                LogicalNode::getInputs));
    for (int index = 0; index < candidates.size() && !callIds.isEmpty(); index++) {
      Candidate function = candidates.get(index);
      List<LogicalNode> plans = List.of(function.rows().getPlan());
      if (!Collections.disjoint(callIds, findVaryingCalls(plans)) && isStorable(function)) {
        Set<ColumnReference> columns =
            Set.copyOf(Lists.flatMap(Plans.listAllNodes(plans), LogicalNode::getDefinedColumns));
        return candidates.subList(0, index).stream()
            .filter(input -> !Collections.disjoint(columns, input.rows().getPlan().getColumns()))
            .filter(input -> RepeatableRows.findOrigin(input.rows().getPlan(), null) != null)
            .filter(DrawInputs::isStorable)
            .findFirst()
            .orElse(function);
      }
    }
    return null;
  }

  private Set<CallId> findVaryingCalls(List<LogicalNode> plans) {
    return Expressions.findVolatileCalls(
            Lists.flatMap(Plans.listAllNodes(plans), LogicalNode::getExpressions))
        .stream()
        .map(Call::callId)
        .filter(varyingCallIds::contains)
        .collect(Collectors.toSet());
  }

  /** A table has no correlated rows, so a later step is stored instead. */
  private static boolean isStorable(Candidate candidate) {
    return Plans.findOuterColumns(candidate.rows().getPlan()).isEmpty();
  }

  static String formatKeyPrefix(String id) {
    return CacheUsage.DRAW_INPUT_PREFIX + id + "@";
  }

  /**
   * The key has a digest of all that {@code id} leaves open. So stored rows are never outdated, and
   * need no invalidation.
   */
  String formatKey(String id, FrameRows rows, QueryContext context) {
    Set<String> parts = listVersions(rows.getPlan());
    parts.add(context.factory().getTimeZone().getId());
    parts.add(
        Lists.map(rows.getColumns(), named -> named.name() + " " + named.column().type())
            .toString());

    return formatKeyPrefix(id) + Digests.computeDigest(String.join("\0", parts));
  }

  /**
   * Returns a sorted, mutable set that identifies the tables, views and named functions of {@code
   * plan}.
   */
  Set<String> listVersions(LogicalNode plan) {
    Set<String> parts = new TreeSet<>();
    for (LogicalNode node : Plans.listAllNodes(List.of(plan))) {
      if (node instanceof LogicalNode.Scan scan) {
        List<String> cached = versionsByCacheName.get(scan.name());
        parts.addAll(cached != null ? cached : List.of(describeVersion(scan.table())));
      } else if (node instanceof SharedRead read && viewTexts.containsKey(read.source())) {
        parts.add(
            Digests.computeDigest(read.source().getName() + " " + viewTexts.get(read.source())));
      }
      Expressions.findVolatileCalls(node.getExpressions()).stream()
          .map(call -> registeredCodeUris.get(call.callId()))
          .filter(Objects::nonNull)
          .forEach(parts::add);
    }
    return parts;
  }

  private static String describeVersion(Catalog.Table table) {
    TableScan scan = table.planScan(List.of(), Expressions.FALSE);
    StringJoiner version = new StringJoiner("\0");
    version.add(scan.location() + " " + scan.snapshotId() + " " + new TreeMap<>(scan.fieldIds()));
    if (scan.snapshotId() == null) {
      TableScan all = table.planScan(List.of(), null);
      version.add(all.options().get(TableScan.INLINE_CONTENT));
      if (!all.options().containsKey(TableScan.INLINE_CONTENT)
          && all.splits() instanceof FileList list) {
        list.streamFiles()
            .forEach(file -> version.add(file.uri() + " " + file.size() + " " + file.version()));
      }
    }
    return Digests.computeDigest(version.toString());
  }
}
