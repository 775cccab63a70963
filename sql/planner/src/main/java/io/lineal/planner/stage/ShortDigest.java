package io.lineal.planner.stage;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.planner.logical.ExceptionCriteria;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.statistics.Estimate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The digest of a deduplication whose result a lookup verifies. The keys that are shuffled anyway
 * are compared directly, so the digest only has to tell apart the rows that agree in those, and a
 * collision only refutes the speculation. See journal/distinct-speculation.md.
 *
 * @param words the columns of the full digest; none if the keys have no digest
 * @param shuffledKeys the digested keys that the shuffle has too
 * @param hiddenKeys the other digested keys, which the lookup must compare
 */
record ShortDigest(
    List<ColumnReference> words,
    List<ColumnReference> shuffledKeys,
    List<ColumnReference> hiddenKeys,
    int bitCount) {
  /** A collision restarts one job in 2^16, if the estimated number of pairs is right. */
  private static final int SAFETY_BITS = 16;

  /** The collision bound of each word of a keyed_hash call. */
  private static final int BITS_PER_WORD = 55;

  static ShortDigest create(LogicalNode.Exceptions node, Estimate table) {
    ExceptionCriteria criteria = node.criteria();
    List<ColumnReference> digested =
        Lists.filter(criteria.speculableKeys(), key -> !criteria.duplicateKeys().contains(key));
    List<ColumnReference> shuffled = Lists.filter(digested, node.input().getColumns()::contains);
    // One value of a partition key can have most rows, so those keys are not counted.
    Set<ColumnReference> partitionColumns = Expressions.getColumns(criteria.partitionKeys());
    double valueCount = 1;
    for (ColumnReference key : shuffled) {
      if (!partitionColumns.contains(key)
          && criteria.rows().expandColumns(key) instanceof ColumnReference column) {
        valueCount *= Math.max(1, table.getColumn(column).domainSize());
      }
    }
    // The square root allows for skew and for estimates that are too high.
    double rowCount = Math.max(2, table.rowCount());
    double pairCount = rowCount * rowCount / 2 / Math.min(rowCount, Math.sqrt(valueCount));
    return new ShortDigest(
        Lists.filter(criteria.duplicateKeys(), key -> !criteria.speculableKeys().contains(key)),
        shuffled,
        Lists.filter(digested, key -> !shuffled.contains(key)),
        (int) Math.ceil(Math.log(pairCount) / Math.log(2)) + SAFETY_BITS);
  }

  /**
   * Returns {@code root}, which has {@code columns}, with the short digest in place of the full
   * one.
   */
  PlanNode shortenWords(PlanNode root, List<ColumnReference> columns) {
    // An existing projection is changed, so that it does not compute the words that become zero.
    PlanNode.Project project =
        root instanceof PlanNode.Project existing
            ? existing
            : new PlanNode.Project(
                root,
                Lists.map(columns, column -> Fragment.bindExpression(column, columns)),
                root.outputTypes());
    List<Expression> values = new ArrayList<>(project.expressions());
    // Numbers cost little to hash, and let the digest alone show that most rows have no duplicate.
    List<Expression> skippedArguments =
        shuffledKeys.stream()
            .filter(key -> key.type().getLayout() == Layout.BYTES)
            .map(key -> values.get(Fragment.getIndex(key, columns)))
            .toList();
    for (int word = 0; word < words.size(); word++) {
      int index = Fragment.getIndex(words.get(word), columns);
      int wordBitCount = Math.min(bitCount - word * BITS_PER_WORD, BITS_PER_WORD);
      values.set(
          index,
          wordBitCount <= 0
              ? Expressions.createBigint(0)
              : Expressions.createCall(
                  "shiftrightunsigned",
                  DataType.BIGINT,
                  removeArguments(values.get(index), skippedArguments),
                  Expressions.createInt(Long.SIZE - wordBitCount)));
    }
    return new PlanNode.Project(project.input(), values, root.outputTypes());
  }

  private static Expression removeArguments(Expression word, List<Expression> skipped) {
    if (word instanceof Expression.Call call && call.function().equals("keyed_hash")) {
      List<Expression> arguments = new ArrayList<>(call.arguments());
      arguments.subList(1, arguments.size()).removeAll(skipped);
      return new Expression.Call(call.function(), arguments, call.type(), null);
    }
    return Expressions.mapArguments(word, argument -> removeArguments(argument, skipped));
  }
}
