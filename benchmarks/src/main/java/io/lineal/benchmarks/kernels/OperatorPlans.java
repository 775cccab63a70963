package io.lineal.benchmarks.kernels;

import static io.lineal.benchmarks.kernels.ClickPages.CAMPAIGN_ID;
import static io.lineal.benchmarks.kernels.ClickPages.CHANNEL;
import static io.lineal.benchmarks.kernels.ClickPages.CLICK_ID;
import static io.lineal.benchmarks.kernels.ClickPages.COST;
import static io.lineal.benchmarks.kernels.ClickPages.COUNTRY;
import static io.lineal.benchmarks.kernels.ClickPages.TIME;
import static io.lineal.benchmarks.kernels.ClickPages.URL;
import static io.lineal.benchmarks.kernels.ClickPages.VISITOR_ID;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.AggregateCall;
import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.plan.WindowCall;
import io.lineal.core.plan.WindowCall.Bound;
import io.lineal.core.plan.WindowCall.BoundKind;
import io.lineal.core.plan.WindowCall.Frame;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.Columns;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The plans of {@link OperatorBenchmark}. Input 0 has the clicks, and input 1 a tenth as many. */
final class OperatorPlans {
  private static final Bound CURRENT_ROW = new Bound(BoundKind.CURRENT_ROW, 0, null);
  private static final Frame RUNNING =
      new Frame(false, new Bound(BoundKind.UNBOUNDED_PRECEDING, 0, null), CURRENT_ROW);
  private static final Frame SLIDING =
      new Frame(false, new Bound(BoundKind.PRECEDING, 99, null), CURRENT_ROW);

  private OperatorPlans() {}

  static PlanNode createPlan(String name) {
    PlanNode clicks =
        readColumns(0, CLICK_ID, VISITOR_ID, CAMPAIGN_ID, CHANNEL, COUNTRY, URL, COST, TIME);
    return switch (name) {
      case "fingerprint" -> clicks;
      case "distinctWideRows" ->
          new PlanNode.Aggregate(
              clicks,
              PlanNode.Mode.COMPLETE,
              Columns.createIndexes(0, 8),
              List.of(),
              ClickPages.TYPES);
      case "groupByDictionaries" -> createSum(CHANNEL, COUNTRY);
      case "groupBySmallInteger" -> createSum(CAMPAIGN_ID);
      case "groupByLong" -> createSum(VISITOR_ID);
      case "groupByUniqueLong" -> createSum(CLICK_ID);
      case "groupByString" -> createSum(URL);
      case "joinMostlyMissing" -> createJoin(JoinType.PROBE_OUTER, CLICK_ID);
      case "joinSmallInteger" -> createJoin(JoinType.PROBE_SEMI, CAMPAIGN_ID);
      case "joinFanOut" -> createJoin(JoinType.INNER, VISITOR_ID);
      case "joinAndTopOne" -> createLastTouch();
      case "topTen" -> createTopN(readColumns(0, CAMPAIGN_ID, COST, CLICK_ID), 10);
      case "sortLong" -> createSort(TIME);
      case "sortString" -> createSort(URL);
      case "rowNumberByString" -> createWindow(URL, "row_number", List.of(), RUNNING);
      case "runningSum" -> createWindow(VISITOR_ID, "sum", List.of(2), RUNNING);
      case "runningSumLargePartitions" -> createWindow(CHANNEL, "sum", List.of(2), RUNNING);
      case "slidingMax" -> createWindow(CHANNEL, "max", List.of(2), SLIDING);
      default -> throw new IllegalArgumentException("Plan " + name + " is unknown");
    };
  }

  private static PlanNode readColumns(int input, Integer... columns) {
    return new PlanNode.ShuffleRead(
        input, List.of(columns), Columns.selectTypes(ClickPages.TYPES, List.of(columns)));
  }

  private static PlanNode createSum(Integer... keys) {
    PlanNode input =
        readColumns(0, Stream.concat(Stream.of(keys), Stream.of(COST)).toArray(Integer[]::new));
    AggregateCall sum =
        new AggregateCall(
            "sum", List.of(keys.length), List.of(DataType.BIGINT), null, DataType.BIGINT);
    return new PlanNode.Aggregate(
        input,
        PlanNode.Mode.COMPLETE,
        Columns.createIndexes(0, keys.length),
        List.of(sum),
        input.outputTypes());
  }

  private static PlanNode createJoin(JoinType type, int key) {
    return new PlanNode.Join(
        readColumns(0, key, COST),
        readColumns(1, key, COST),
        type,
        List.of(new PlanNode.JoinKey(0, 0, false)),
        null,
        List.of(1, type == JoinType.PROBE_SEMI ? 1 : 3),
        List.of(DataType.BIGINT, DataType.BIGINT));
  }

  /** Finds, for each row of input 1, the visitor's latest click in the preceding 7 days. */
  private static PlanNode createLastTouch() {
    Expression clickTime = new Expression.ColumnReference(1, DataType.BIGINT);
    Expression orderTime = new Expression.ColumnReference(4, DataType.BIGINT);
    Expression week = JavaValues.createLiteral(DataType.BIGINT, ClickPages.MONTH_MICROS * 7 / 30);
    Expression residual =
        createCall(
            "and",
            DataType.BOOLEAN,
            createCall("<=", DataType.BOOLEAN, clickTime, orderTime),
            createCall(
                ">",
                DataType.BOOLEAN,
                clickTime,
                createCall("-", DataType.BIGINT, orderTime, week)));
    PlanNode join =
        new PlanNode.Join(
            readColumns(0, VISITOR_ID, TIME, CLICK_ID),
            readColumns(1, VISITOR_ID, TIME, CLICK_ID, COST),
            JoinType.INNER,
            List.of(new PlanNode.JoinKey(0, 0, false)),
            residual,
            List.of(5, 1, 2, 0, 6),
            Collections.nCopies(5, DataType.BIGINT));
    return createTopN(join, 1);
  }

  private static Expression createCall(String function, DataType type, Expression... arguments) {
    return new Expression.Call(function, List.of(arguments), type, null);
  }

  private static PlanNode createTopN(PlanNode input, int limit) {
    List<SortKey> keys = List.of(new SortKey(1, true, false), new SortKey(2, true, false));
    return new PlanNode.TopN(
        input, PlanNode.Mode.PARTIAL, List.of(0), keys, limit, input.outputTypes());
  }

  private static PlanNode createSort(int key) {
    PlanNode input = readColumns(0, key, CLICK_ID);
    return new PlanNode.Sort(input, List.of(new SortKey(0, false, true)), input.outputTypes());
  }

  private static PlanNode createWindow(
      int partitionColumn, String function, List<Integer> arguments, Frame frame) {
    PlanNode input = readColumns(0, partitionColumn, TIME, COST);
    return new PlanNode.Window(
        input,
        List.of(0),
        List.of(new SortKey(1, false, true)),
        List.of(new WindowCall(function, arguments, frame, false, DataType.BIGINT)),
        Stream.concat(input.outputTypes().stream(), Stream.of(DataType.BIGINT)).toList());
  }
}
