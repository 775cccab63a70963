package io.lineal.planner.statistics;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Identifies the rows of a plan by a hash that other plans of the same rows share. It ignores
 * column ids and projections, and is a sum over filters and inner joins, which rewrites reorder. A
 * collision only misleads an estimate.
 */
final class Signatures {
  private final IdentityHashMap<LogicalNode, Long> signaturesByNode = new IdentityHashMap<>();
  private final Map<ColumnReference, Long> signaturesByColumn = new HashMap<>();

  long getSignature(LogicalNode node) {
    Long signature = signaturesByNode.get(node);
    if (signature == null) {
      signature = hashRows(node, Lists.map(node.getInputs(), this::getSignature));
      signaturesByNode.put(node, signature);
      defineColumns(node, signature);
    }
    return signature;
  }

  private long hashRows(LogicalNode node, List<Long> inputs) {
    return switch (node) {
      case LogicalNode.Scan scan ->
          mixHashes(scan.name().hashCode(), scan.table().estimateRowCount());
      case LogicalNode.SharedRead read -> getSignature(read.source().getPlan());
      case LogicalNode.Range range ->
          mixHashes(mixHashes(range.start(), range.step()), range.rowCount());
      case LogicalNode.Project _,
          LogicalNode.Window _,
          LogicalNode.Sort _,
          LogicalNode.Repartition _,
          LogicalNode.BroadcastHint _ ->
          inputs.getFirst();
      case LogicalNode.Filter filter -> inputs.getFirst() + sumHashes(filter.conjuncts());
      case LogicalNode.Join join when join.kind() == JoinKind.INNER ->
          inputs.getFirst() + inputs.getLast() + sumHashes(join.conditions());
      case LogicalNode.Join join -> hashOperator(join.kind().name(), inputs, join.getExpressions());
      case LogicalNode.Aggregate aggregate -> hashOperator("Aggregate", inputs, aggregate.keys());
      case LogicalNode.Limit limit -> mixHashes(inputs.getFirst(), limit.limit());
      default -> hashOperator(node.getClass().getSimpleName(), inputs, node.getExpressions());
    };
  }

  private void defineColumns(LogicalNode node, long signature) {
    List<ColumnReference> columns = node.getDefinedColumns();
    Map<ColumnReference, Expression> definitions =
        node instanceof LogicalNode.Project project ? project.getDefinitions() : Map.of();
    for (int i = 0; i < columns.size(); i++) {
      signaturesByColumn.put(
          columns.get(i),
          switch (node) {
            case LogicalNode.Scan scan -> mixHashes(signature, scan.fields().get(i));
            case LogicalNode.SharedRead read -> hashValue(read.sourceColumns().get(i));
            case LogicalNode.Project _ ->
                hashValue(Objects.requireNonNull(definitions.get(columns.get(i))));
            default -> mixHashes(signature, i);
          });
    }
  }

  private long hashOperator(
      String name, List<Long> inputs, List<? extends Expression> expressions) {
    return inputs.stream()
        .reduce(mixHashes(name.hashCode(), sumHashes(expressions)), Signatures::mixHashes);
  }

  private long sumHashes(List<? extends Expression> expressions) {
    return expressions.stream().mapToLong(this::hashValue).sum();
  }

  private long hashValue(Expression expression) {
    return switch (expression) {
      case ColumnReference column -> signaturesByColumn.getOrDefault(column, 0L);
      case Expression.Literal literal -> mixHashes(1, Objects.hashCode(literal.value()));
      // A join order can swap the operands of an equality.
      case Expression.Call call when call.function().equals("=") ->
          mixHashes(2, sumHashes(call.arguments()));
      case Expression.Call call ->
          call.arguments().stream()
              .map(this::hashValue)
              .reduce((long) call.function().hashCode(), Signatures::mixHashes);
    };
  }

  private static long mixHashes(long first, long second) {
    return new SplittableRandom(31 * new SplittableRandom(first).nextLong() + second).nextLong();
  }
}
