package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.Plans;
import java.util.List;

/**
 * Builds a blocked Bloom filter from ordinary operators. The filter is a relation of 64-bit words
 * and their indexes, whose size is bounded however many keys there are, and however long they are.
 */
record BloomFilters(ColumnRegistry registry, ExpressionFactory factory, long maxByteCount) {
  private static final int BYTES_PER_WORD = 2 * Long.BYTES;

  /** Each key sets two bits of one word, so about 2% of other keys pass. */
  private static final int TARGET_KEYS_PER_WORD = 4;

  /** About 16% of other keys pass. */
  private static final int MAX_KEYS_PER_WORD = 16;

  /** A plan with the word index and the bit mask of each row's keys. */
  private record Hashed(LogicalNode plan, ColumnReference wordIndex, ColumnReference mask) {}

  /** The inputs and conditions of the join that tests rows against the filter's words. */
  private record Probe(LogicalNode rows, Aggregate words, Expression hasWord, Expression hasBits) {
    Join createJoin(JoinKind kind, List<Expression> conditions) {
      return new Join(kind, rows, new BroadcastHint(words), conditions);
    }
  }

  record Marked(LogicalNode plan, ColumnReference mark) {}

  /** Equal floating-point and nested values can have different hashes. */
  boolean canFilter(List<EquiCondition> keys, double keyCount) {
    return keyCount <= (double) MAX_KEYS_PER_WORD * countWords(keyCount)
        && Lists.map(keys, key -> key.left().type()).stream()
            .noneMatch(
                type ->
                    type.isFloatingPoint()
                        || type.getLayout() == Layout.ARRAY
                        || type.getLayout() == Layout.STRUCT);
  }

  /** Returns the rows of {@code target} that match a row of {@code source}, and a few others. */
  LogicalNode filterRows(
      LogicalNode target, LogicalNode source, List<EquiCondition> keys, double keyCount) {
    Probe probe = createProbe(target, source, keys, keyCount);
    return Plans.renameColumns(
        probe.createJoin(JoinKind.SEMI, List.of(probe.hasWord(), probe.hasBits())),
        target.getColumns(),
        target.getColumns());
  }

  /**
   * Returns all rows of {@code target}. The mark is true for those that {@link #filterRows} has.
   */
  Marked markRows(
      LogicalNode target, LogicalNode source, List<EquiCondition> keys, double keyCount) {
    Probe probe = createProbe(target, source, keys, keyCount);
    Assignment mark = createAssignment(probe.hasBits());
    List<ColumnReference> joined =
        Lists.concat(target.getColumns(), Expressions.getColumns(probe.hasBits()));
    return new Marked(
        new LogicalNode.Project(
            Plans.renameColumns(
                probe.createJoin(JoinKind.LEFT, List.of(probe.hasWord())), joined, joined),
            Lists.append(Assignment.createIdentities(target.getColumns()), mark)),
        mark.column());
  }

  private Probe createProbe(
      LogicalNode target, LogicalNode source, List<EquiCondition> keys, double keyCount) {
    long wordCount = countWords(keyCount);
    Hashed probe = hashKeys(target, Lists.map(keys, EquiCondition::left), wordCount);
    Hashed build = hashKeys(source, Lists.map(keys, EquiCondition::right), wordCount);
    Aggregation word =
        factory.createAggregation(
            registry, "bit_or", List.of(build.mask()), null, SourcePosition.NONE);
    return new Probe(
        probe.plan(),
        new Aggregate(build.plan(), List.of(build.wordIndex()), List.of(word)),
        Expressions.createPredicate("=", probe.wordIndex(), build.wordIndex()),
        Expressions.createPredicate(
            "=", factory.createCall("&", word.column(), probe.mask()), probe.mask()));
  }

  /** Returns a power of two, or 0 if nothing may be broadcast. */
  private long countWords(double keyCount) {
    return Long.highestOneBit(
        Math.min((long) (2 * keyCount / TARGET_KEYS_PER_WORD + 1), maxByteCount / BYTES_PER_WORD));
  }

  private Hashed hashKeys(LogicalNode plan, List<Expression> keys, long wordCount) {
    Assignment hash = createAssignment(factory.createCall("xxhash64", keys, null));
    Assignment wordIndex =
        createAssignment(
            factory.createCall("&", hash.column(), Expressions.createBigint(wordCount - 1)));
    Assignment mask =
        createAssignment(Expressions.createCall("bloom_mask", DataType.BIGINT, hash.column()));
    return new Hashed(
        Plans.addColumns(Plans.addColumns(plan, List.of(hash)), List.of(wordIndex, mask)),
        wordIndex.column(),
        mask.column());
  }

  private Assignment createAssignment(Expression expression) {
    return new Assignment(registry.createColumn("", expression), expression);
  }
}
