package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.table.RowAddresses;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.Plans;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of row addresses, as a sparse bitmap of at most 16 bytes for each 64 rows of the table.
 *
 * @param words the index and the bits of each word that is not zero
 */
public record RowSet(SharedRelation words) {
  private static final Expression ZERO = Expressions.createBigint(0);

  /**
   * Collects the {@code address} of each row of {@code input}.
   *
   * @param isMember if not null, selects the rows, and makes a repeated address of any row an error
   */
  public static RowSet create(
      LogicalNode input,
      ColumnReference address,
      @Nullable Expression isMember,
      QueryContext context) {
    ExpressionFactory factory = context.factory();
    List<Assignment> assignments = new ArrayList<>();
    ColumnReference index =
        context
            .registry()
            .assignColumn(shiftRight(address, RowAddresses.WORD_SHIFT, context), assignments);
    Expression bitValue = createBit(address, factory);
    ColumnReference bit = context.registry().assignColumn(bitValue, assignments);
    Aggregation bits = createAggregation("bit_or", bit, context);
    List<Aggregation> aggregations = List.of(bits);
    List<Expression> filters = List.of();
    if (isMember != null) {
      Expression memberBit = factory.createCall("if", isMember, bitValue, ZERO);
      Aggregation memberBits =
          createAggregation(
              "bit_or", context.registry().assignColumn(memberBit, assignments), context);
      Aggregation rowCount = createAggregation("count", bit, context);
      Expression surplusCount =
          factory.createCall(
              "-", rowCount.column(), factory.createCall("bit_count", bits.column()));
      aggregations = List.of(bits, rowCount, memberBits);
      filters =
          List.of(
              Expressions.createPredicate(
                  "single_match",
                  surplusCount,
                  factory.createCall("<>", memberBits.column(), ZERO)));
    }
    LogicalNode plan =
        Plans.addFilter(
            new Aggregate(Plans.addColumns(input, assignments), List.of(index), aggregations),
            filters);
    SharedRelation words =
        new SharedRelation(
            "removed rows",
            Relation.create(
                plan, List.of("", ""), List.of(index, aggregations.getLast().column())));
    words.source().markAsRemovedRows();
    return new RowSet(words);
  }

  /**
   * Returns those of {@code rows} whose last column, the address, is not in this set. The hint
   * keeps stored rows in the tasks of their scan; RemovalPlanner divides a large set by file.
   */
  public Relation removeFrom(Relation rows, boolean isStored, QueryContext context) {
    ExpressionFactory factory = context.factory();
    Relation read = words.createRead(context.registry());
    ColumnReference address = rows.getColumns().getLast();
    Expression bit =
        factory.createCall("&", read.getColumns().getLast(), createBit(address, factory));
    return rows.withPlan(
        new Join(
            JoinKind.ANTI,
            rows.plan(),
            isStored ? new BroadcastHint(read.plan()) : read.plan(),
            List.of(
                factory.createCall(
                    "=",
                    shiftRight(address, RowAddresses.WORD_SHIFT, context),
                    read.getColumns().getFirst()),
                factory.createCall("<>", bit, ZERO))));
  }

  /** Returns the keys of the rows' files, with repetitions. A negative address has no file. */
  Relation readFileKeys(QueryContext context) {
    Relation read = words.createRead(context.registry());
    ColumnReference index = read.getColumns().getFirst();
    return RewrittenTable.projectValues(
        read.withPlan(
            Plans.addFilter(read.plan(), List.of(Expressions.createPredicate(">=", index, ZERO)))),
        List.of(""),
        List.of(shiftRight(index, RowAddresses.POSITION_BITS - RowAddresses.WORD_SHIFT, context)),
        context);
  }

  private static Expression createBit(Expression address, ExpressionFactory factory) {
    Expression offset = factory.createCall("&", address, Expressions.createBigint(Long.SIZE - 1));
    return factory.createCall(
        "shiftleft", Expressions.createBigint(1), factory.createCast(offset, DataType.INT));
  }

  private static Expression shiftRight(Expression value, int bitCount, QueryContext context) {
    return context.factory().createCall("shiftright", value, Expressions.createInt(bitCount));
  }

  private static Aggregation createAggregation(
      String function, ColumnReference argument, QueryContext context) {
    return context
        .factory()
        .createAggregation(
            context.registry(), function, List.of(argument), null, SourcePosition.NONE);
  }
}
