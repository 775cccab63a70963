package io.lineal.planner.analyzer.query;

import com.google.common.collect.Sets;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.TableTarget;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the reads of a write that gets its rows from stored draw inputs. Its commit is checked
 * against its own scans, so without these an overwrite of the function's source would lose a
 * concurrent append.
 *
 * <pre>
 * INSERT OVERWRITE t SELECT * FROM python_map(t WHERE day = 1) WHERE rand(7) &lt; 0.8
 *
 * Write t &lt;- Filter(rand) &lt;- Scan(stored rows)
 * Discard &lt;- Filter(day = 1) &lt;- Scan(t)
 * </pre>
 *
 * <p>The same holds for a cache or split that the write's own action has stored, but only for the
 * written tables: a cache exists to avoid a second scan of its sources.
 */
final class SourceReads {
  private final Map<String, LogicalNode> originalsByScanName = new HashMap<>();
  private final Set<String> cacheScanNames = new HashSet<>();

  void addStoredRows(LogicalNode stored, LogicalNode original, boolean isDrawInput) {
    for (Scan scan : listScans(Plans.listNodes(stored))) {
      originalsByScanName.put(scan.name(), original);
      if (!isDrawInput) {
        cacheScanNames.add(scan.name());
      }
    }
  }

  /** Returns the scans that stored rows replace in {@code writes}, each with its own filters. */
  List<LogicalNode> listReads(List<QueryOutput> writes) {
    if (originalsByScanName.isEmpty()) {
      return List.of();
    }
    List<LogicalNode> nodes = Plans.listAllNodes(Lists.map(writes, QueryOutput::plan));
    Set<LogicalNode> plannedNodes = Sets.newIdentityHashSet();
    plannedNodes.addAll(nodes);
    Set<String> expandedNames = new HashSet<>();
    List<LogicalNode> reads = new ArrayList<>();
    Deque<Scan> scans = new ArrayDeque<>(listScans(nodes));
    Set<LogicalNode> readScans = Sets.newIdentityHashSet();
    while (!scans.isEmpty()) {
      String name = scans.remove().name();
      LogicalNode original = originalsByScanName.get(name);
      if (original == null || !expandedNames.add(name)) {
        continue;
      }
      // A node precedes its inputs, so the first chain of a scan is the longest.
      for (LogicalNode node : Plans.listAllNodes(List.of(original))) {
        Scan scan = findScan(node);
        if (scan == null
            || (cacheScanNames.contains(name)
                && !originalsByScanName.containsKey(scan.name())
                && !isWritten(scan, writes))
            || !readScans.add(scan)) {
          continue;
        }
        if (originalsByScanName.containsKey(scan.name())) {
          scans.add(scan);
        } else {
          // No two nodes of a job may define one column.
          reads.add(
              plannedNodes.contains(scan)
                  ? new Scan(scan.name(), scan.table(), List.of(), List.of())
                  : node);
        }
      }
    }
    return reads;
  }

  private static boolean isWritten(Scan scan, List<QueryOutput> writes) {
    String location = scan.table().planScan(List.of(), Expressions.FALSE).location();
    return writes.stream()
        .anyMatch(
            write ->
                write.destination() instanceof StageOutput.TableWrite(TableTarget target)
                    && target.uris().location().equals(location));
  }

  /** Returns the scan below a chain of deterministic filters and projections, or null. */
  private static @Nullable Scan findScan(LogicalNode node) {
    return switch (node) {
      case Scan scan -> scan;
      case LogicalNode.Filter _, LogicalNode.Project _
          when !Plans.hasVolatileCall(node)
              && node.getInputs()
                  .getFirst()
                  .getColumns()
                  .containsAll(Expressions.getColumns(node.getExpressions())) ->
          findScan(node.getInputs().getFirst());
      default -> null;
    };
  }

  private static List<Scan> listScans(List<LogicalNode> nodes) {
    return nodes.stream().filter(Scan.class::isInstance).map(Scan.class::cast).toList();
  }
}
