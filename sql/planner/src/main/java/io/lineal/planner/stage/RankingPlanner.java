package io.lineal.planner.stage;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SourcePosition;
import io.lineal.core.settings.PlannerSettings.SpeculationMode;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.SourceSelection;
import io.lineal.planner.logical.WindowFunction;
import io.lineal.planner.stage.SourceReader.DroppedRows;
import java.util.List;
import java.util.Map;

/**
 * Finds the rows of a row source that are not among the first k of their key. It shuffles only the
 * keys, the order columns and the row ids.
 *
 * <p>The other columns decide among the rows that tie across rank k. The first attempt may assume
 * those rows to be equal, which the checking read verifies. Any other attempt drops them all, looks
 * up their values, and lists the winners again. With k = 1:
 *
 * <pre>
 * row id  key  order   first attempt         other attempts
 *   0      a     2     kept                  dropped, unless its values win
 *   1      a     2     dropped, equal to 0   dropped, unless its values win
 *   2      a     3     dropped               dropped
 * </pre>
 *
 * See journal/selections.md.
 */
final class RankingPlanner {
  private final StageContext context;
  private final SourceReader reader;
  private final SourceSelection selection;
  private final ColumnReference rowId;
  private final Expression limit;

  RankingPlanner(StageContext context, SourceReader reader, SourceSelection selection) {
    this.context = context;
    this.reader = reader;
    this.selection = selection;
    rowId = reader.getSource().getRowId();
    limit = Expressions.createInt(selection.limit());
  }

  DroppedRows planDroppedRows() {
    List<Assignment> words = reader.createDigest(selection);
    List<Assignment> keyValues =
        words.isEmpty() ? Assignment.createIdentities(selection.keys()) : words;
    List<ColumnReference> keys = Lists.map(keyValues, Assignment::column);
    List<ColumnReference> columns = Lists.append(Ordering.getColumns(selection.orderings()), rowId);
    Fragment scanned =
        reader
            .readRows(
                selection.input(),
                Lists.concat(selection.keys(), columns),
                reader.getKeyPurpose(),
                Map.of())
            .addProject(
                Lists.removeDuplicates(
                    Lists.concat(keyValues, Assignment.createIdentities(columns))));
    Fragment shuffled = reader.shuffleKeys(reader.finishScan(scanned), keys, selection);
    ColumnReference groupId = context.registry().createAlias(rowId);
    Fragment repeated =
        findRepeatedRows(shuffled, keys, groupId)
            .selectColumns(Lists.removeDuplicates(Lists.append(columns, groupId)))
            .addStep("select " + selection.limit() + " per key");
    List<Ordering> tieOrderings = listTieOrderings();
    if (!tieOrderings.isEmpty()) {
      return planTies(repeated, groupId, tieOrderings, shuffled.getStageId());
    }
    WindowFunction position = createRowNumber();
    Fragment dropped =
        addWindow(repeated, List.of(groupId), appendRowId(selection.orderings()), position)
            .addFilter(Expressions.createPredicate(">", position.column(), limit))
            .selectColumns(List.of(rowId));
    return new DroppedRows(
        reader.returnIds(dropped, selection), null, List.of(), shuffled.getStageId());
  }

  /** Leaves only the keys with several rows for the sorts, and names each by its least row id. */
  private Fragment findRepeatedRows(
      Fragment input, List<ColumnReference> keys, ColumnReference groupId) {
    List<Assignment> aliases =
        Lists.map(keys, key -> new Assignment(context.registry().createAlias(key), key));
    return input
        .addFirstRowMark(keys, List.of(), rowId, rowId, groupId)
        .bufferRows(
            rows -> {
              Fragment repeats =
                  rows.addFilter(Expressions.createPredicate("<>", rowId, groupId))
                      .addProject(aliases);
              return joinRows(
                  JoinKind.SEMI,
                  rows,
                  repeats,
                  Expressions.matchNullSafely(keys, repeats.columns()));
            });
  }

  /** Returns the order of tied rows; empty if any of them may be kept. */
  private List<Ordering> listTieOrderings() {
    if (selection.kind() != SourceSelection.Kind.ORDERED_TIES) {
      return List.of();
    }
    List<ColumnReference> columns = selection.input().getColumns();
    List<Ordering> orderings =
        new WindowPlanner(context).breakTies(selection.orderings(), selection.keys(), columns);
    // Tied rows can also differ in the sign of a zero in their keys.
    return Lists.concat(
        orderings.subList(selection.orderings().size(), orderings.size()),
        Lists.map(listFloatColumns(), Ordering::createAscending));
  }

  private List<ColumnReference> listFloatColumns() {
    return Lists.filter(
        selection.input().getColumns(), column -> column.type().containsFloatingPoint());
  }

  private DroppedRows planTies(
      Fragment repeated, ColumnReference groupId, List<Ordering> tieOrderings, int keyStageId) {
    ColumnRegistry registry = context.registry();
    WindowFunction rank = WindowFunction.createRank(registry);
    WindowFunction lastPosition = WindowFunction.createPeerCount(registry);
    Fragment ranked =
        addWindow(repeated, List.of(groupId), selection.orderings(), rank, lastPosition)
            .addFilter(
                Expressions.createPredicate(
                    ">", lastPosition.column(), Expressions.createBigint(selection.limit())))
            .selectColumns(List.of(rowId, groupId, rank.column()));
    ColumnReference pairId = registry.createAlias(rowId);
    ColumnReference isDropped = registry.createColumn("", DataType.BOOLEAN, List.of());
    ColumnReference tieId = registry.createAlias(rowId);
    ColumnReference tieRank = registry.createAlias(rank.column());
    List<ColumnReference> columns = List.of(rowId, pairId, isDropped, tieId, tieRank);
    Expression isTied = Expressions.createPredicate("<=", rank.column(), limit);
    Fragment listed =
        ranked.addExpand(
            List.of(
                List.of(
                    rowId,
                    Expressions.createNull(pairId.type()),
                    Expressions.TRUE,
                    Expressions.createIf(isTied, groupId),
                    Expressions.createIf(isTied, rank.column()))),
            columns);
    boolean isSpeculative = reader.getSpeculationMode() != SpeculationMode.NEVER;
    if (isSpeculative) {
      PlanNode optimistic = listPairs(ranked, groupId, rank.column(), columns).root();
      listed =
          listed.withRoot(
              new PlanNode.Speculation(optimistic, listed.root(), optimistic.outputTypes()),
              columns);
    }
    Fragment stored = reader.returnIds(listed, selection);
    Fragment winners =
        findWinners(
            stored
                .selectColumns(List.of(rowId, tieId, tieRank))
                .addFilter(Expressions.createPredicate("is_not_null", tieId)),
            tieId,
            tieRank,
            tieOrderings);
    Fragment losers =
        joinRows(
            JoinKind.ANTI,
            stored
                .selectColumns(List.of(rowId, isDropped))
                .addFilter(isDropped)
                .selectColumns(List.of(rowId)),
            winners,
            List.of(Expressions.createPredicate("=", rowId, winners.columns().getFirst())));
    Fragment pairs =
        stored
            .selectColumns(List.of(rowId, pairId))
            .addFilter(Expressions.createPredicate("is_not_null", pairId));
    return new DroppedRows(
        losers,
        isSpeculative ? pairs : null,
        Lists.removeDuplicates(Ordering.getColumns(tieOrderings)),
        keyStageId);
  }

  /** Keeps the tied rows with the least ids, and pairs each further tied row with the first one. */
  private Fragment listPairs(
      Fragment ranked,
      ColumnReference groupId,
      ColumnReference rank,
      List<ColumnReference> columns) {
    WindowFunction tiePosition = createRowNumber();
    WindowFunction firstId =
        tiePosition.withCall(context.registry().createAlias(rowId), "first_value", List.of(rowId));
    Expression isPaired =
        Expressions.combineConjuncts(
            List.of(
                Expressions.createPredicate("<=", rank, limit),
                Expressions.createPredicate("<>", rowId, firstId.column())));
    Expression pairId = Expressions.createIf(isPaired, rowId);
    Expression isDropped =
        Expressions.createPredicate("not", isWithinLimit(rank, tiePosition.column()));
    List<Expression> noTie =
        Lists.map(columns.subList(3, 5), column -> Expressions.createNull(column.type()));
    return addWindow(ranked, List.of(groupId, rank), appendRowId(List.of()), tiePosition, firstId)
        .addExpand(
            List.of(
                Lists.concat(List.of(rowId, pairId, isDropped), noTie),
                Lists.concat(List.of(firstId.column(), pairId, Expressions.FALSE), noTie)),
            columns)
        .addFilter(
            Expressions.combineDisjuncts(
                List.of(
                    columns.get(2), Expressions.createPredicate("is_not_null", columns.get(1)))));
  }

  /**
   * Returns the ids of the tied rows that their values put within the limit, in their scan's task.
   */
  private Fragment findWinners(
      Fragment tiedRows,
      ColumnReference tieId,
      ColumnReference tieRank,
      List<Ordering> tieOrderings) {
    List<Assignment> signs =
        Ordering.assignZeroSigns(listFloatColumns(), context.registry(), context.factory());
    List<ColumnReference> values = Lists.removeDuplicates(Ordering.getColumns(tieOrderings));
    Fragment rows =
        reader
            .lookUpRows(tiedRows, rowId, selection.input(), Assignment.createIdentities(values))
            .addColumns(signs);
    // The first attempt has no tied rows, so it does not scan.
    if (reader.getSpeculationMode() != SpeculationMode.NEVER) {
      rows = rows.withTraits(tiedRows.traits()).addStep("look up ties");
    }
    ColumnReference tiePosition = createRowNumber().column();
    List<Ordering> orderings =
        Lists.map(
            Lists.concat(values, Lists.map(signs, Assignment::column)), Ordering::createAscending);
    TopN top =
        new TopN(
            rows.toPlaceholder(),
            List.of(tieId),
            appendRowId(orderings),
            selection.limit(),
            tiePosition);
    Fragment winners =
        context
            .raiseWorstCase(
                new WindowPlanner(context).addTopN(rows, top, List.of(tieId)),
                context.estimateMaxSize(selection.input()).getByteCount())
            .addFilter(isWithinLimit(tieRank, tiePosition))
            .selectColumns(List.of(rowId));
    return reader
        .returnIds(winners, selection)
        .addProject(List.of(new Assignment(context.registry().createAlias(rowId), rowId)));
  }

  /** Both {@code rank} and {@code tiePosition}, the position among the peers, start at 1. */
  private Expression isWithinLimit(Expression rank, Expression tiePosition) {
    Expression laterRankCount =
        Expressions.createCall(
            "-", DataType.INT, Expressions.createInt(selection.limit() + 1), rank);
    return Expressions.createPredicate("<=", tiePosition, laterRankCount);
  }

  private Fragment joinRows(
      JoinKind kind, Fragment left, Fragment right, List<Expression> conditions) {
    Join join = new Join(kind, left.toPlaceholder(), right.toPlaceholder(), conditions);
    return new JoinPlanner(context, join).joinFragments(left, right);
  }

  private Fragment addWindow(
      Fragment input,
      List<ColumnReference> keys,
      List<Ordering> orderings,
      WindowFunction... calls) {
    return new WindowPlanner(context)
        .addWindow(input, new Window(input.toPlaceholder(), keys, orderings, List.of(calls)));
  }

  private List<Ordering> appendRowId(List<Ordering> orderings) {
    return Lists.append(orderings, Ordering.createAscending(rowId));
  }

  private WindowFunction createRowNumber() {
    return WindowFunction.createRowNumber(context.registry(), SourcePosition.NONE);
  }
}
