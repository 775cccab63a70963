package io.lineal.execution.join;

import io.lineal.core.expression.Expression;
import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.PlanNode;
import io.lineal.execution.runtime.PrunedExpressions;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Exchanges the probe and build sides of a join, without changing its result. */
final class JoinMirror {
  private JoinMirror() {}

  /** Returns null for the join types that have no mirror image. */
  static PlanNode.@Nullable Join mirrorJoin(PlanNode.Join node) {
    JoinType type = mirrorType(node.type());
    if (type == null) {
      return null;
    }
    int probeWidth = node.probe().outputTypes().size();
    int width = probeWidth + node.build().outputTypes().size();
    List<Integer> oldColumns =
        IntStream.range(0, width).mapToObj(i -> (i + probeWidth) % width).toList();
    Expression residual = node.residual();
    return new PlanNode.Join(
        node.build(),
        node.probe(),
        type,
        node.keys().stream()
            .map(key -> new PlanNode.JoinKey(key.buildColumn(), key.probeColumn(), key.nullSafe()))
            .toList(),
        residual == null ? null : PrunedExpressions.remapColumns(residual, oldColumns),
        node.nearest() == null ? null : node.nearest().mapColumns(oldColumns::indexOf),
        node.outputColumns().stream().map(oldColumns::indexOf).toList(),
        node.outputTypes());
  }

  private static @Nullable JoinType mirrorType(JoinType type) {
    return switch (type) {
      case INNER, FULL_OUTER -> type;
      case PROBE_OUTER -> JoinType.BUILD_OUTER;
      case BUILD_OUTER -> JoinType.PROBE_OUTER;
      case PROBE_SEMI -> JoinType.BUILD_SEMI;
      case BUILD_SEMI -> JoinType.PROBE_SEMI;
      case PROBE_ANTI -> JoinType.BUILD_ANTI;
      case BUILD_ANTI -> JoinType.PROBE_ANTI;
      case SINGLE, MARK, NULL_AWARE_MARK -> null;
    };
  }
}
