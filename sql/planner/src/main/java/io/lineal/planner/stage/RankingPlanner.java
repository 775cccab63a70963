package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.settings.PlannerSettings.SpeculationMode;
import io.lineal.core.table.RowIds;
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
import io.lineal.planner.statistics.Estimate;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Finds the rows of a row source that are not among the first k of their key. It shuffles only the
 * keys, the order columns and the row ids.
 *
 * <p>That leaves two kinds of candidates undecided: the rows that tie across rank k, and the first
 * k in each task of a frequent key, whose rows are spread. They are listed as dropped, a lookup
 * gives them all their values, and a top-N lists the winners again. The first attempt may instead
 * assume tied rows to be equal, which the checking read verifies. With k = 1:
 *
 * <pre>
 * row id  key  order   first attempt         other attempts
 *   0      a     2     kept                  candidate
 *   1      a     2     dropped, equal to 0   candidate
 *   2      a     3     dropped               dropped
 * </pre>
 *
 * See journal/row-sources.md.
 */
final class RankingPlanner {
  // The pairs within one in this many scan tasks are compared at once, for at most 64 tasks.
  private static final int MIN_SAMPLE_STRIDE = 16;
  private static final int MAX_SAMPLED_TASK_COUNT = 64;

  private final StageContext context;
  private final SourceReader reader;
  private final SourceSelection selection;
  private final ColumnReference rowId;
  private final Expression limit;

  /** The columns that break ties; none if any tied row may be kept. */
  private final List<ColumnReference> tieColumns;

  /** Whether a key can be frequent, so that {@link #isSpread} can be true. */
  private final boolean spreadsKeys;

  private final ColumnReference isSpread;
  private final ColumnReference groupId;
  private final WindowFunction rank;

  // The output of the ranking stage has the row id and these columns.
  private final ColumnReference pairId;
  private final ColumnReference isDropped;
  private final ColumnReference isSampledPair;

  /** One more than the rows of its key that precede a candidate for certain; NULL in other rows. */
  private final ColumnReference candidateRank;

  RankingPlanner(StageContext context, SourceReader reader, SourceSelection selection) {
    this.context = context;
    this.reader = reader;
    this.selection = selection;
    ColumnRegistry registry = context.registry();
    rowId = reader.getSource().getRowId();
    limit = Expressions.createInt(selection.limit());
    // Tied rows can also differ in the sign of a zero in their keys.
    List<ColumnReference> columns = selection.input().getColumns();
    tieColumns =
        selection.kind() == SourceSelection.Kind.ORDERED_TIES
            ? Lists.removeDuplicates(
                Lists.concat(
                    Ordering.listTieColumns(columns, listKeyAndOrderColumns(), registry),
                    Lists.filter(columns, column -> column.type().containsFloatingPoint())))
            : List.of();
    spreadsKeys =
        new FrequentKeyPlanner(context)
            .hasSeveralPartitions(context.estimateSize(selection.input()));
    isSpread = registry.createColumn("", DataType.BOOLEAN, List.of());
    groupId = registry.createAlias(rowId);
    rank = WindowFunction.createRank(registry);
    pairId = registry.createAlias(rowId);
    isDropped = registry.createColumn("", DataType.BOOLEAN, List.of());
    isSampledPair = registry.createColumn("", DataType.BOOLEAN, List.of());
    candidateRank = registry.createAlias(rank.column());
  }

  DroppedRows planDroppedRows() {
    List<Assignment> words = reader.createDigest(selection);
    List<Assignment> keys = words.isEmpty() ? Assignment.createIdentities(selection.keys()) : words;
    Fragment shuffled = shuffleKeys(keys);
    Fragment ranked = rankRows(findRepeatedRows(shuffled, Lists.map(keys, Assignment::column)));
    if (tieColumns.isEmpty() && !spreadsKeys) {
      Fragment dropped = ranked.addFilter(Expressions.createPredicate(">", rank.column(), limit));
      return new DroppedRows(
          reader.returnIds(dropped.selectColumns(List.of(rowId)), selection),
          null,
          List.of(),
          shuffled.getStageId());
    }
    Fragment listed = listCandidates(ranked);
    if (isSpeculative()) {
      PlanNode optimistic = listPairs(ranked).root();
      listed =
          listed.withRoot(
              new PlanNode.Speculation(optimistic, listed.root(), optimistic.outputTypes()),
              listed.columns());
    }
    Fragment stored = reader.returnIds(listed, selection);
    Fragment winners = findWinners(stored);
    Fragment losers =
        joinRows(
            JoinKind.ANTI,
            stored
                .selectColumns(List.of(rowId, isDropped))
                .addFilter(isDropped)
                .selectColumns(List.of(rowId)),
            winners,
            List.of(Expressions.createPredicate("=", rowId, winners.columns().getFirst())));
    return new DroppedRows(
        losers,
        isSpeculative() ? readNonNull(stored, pairId) : null,
        List.copyOf(tieColumns),
        shuffled.getStageId());
  }

  private boolean isSpeculative() {
    return !tieColumns.isEmpty() && reader.getSpeculationMode() != SpeculationMode.NEVER;
  }

  private List<ColumnReference> listKeyAndOrderColumns() {
    return Lists.concat(selection.keys(), Ordering.getColumns(selection.orderings()));
  }

  private Fragment readNonNull(Fragment stored, ColumnReference column) {
    return stored
        .selectColumns(List.of(rowId, column))
        .addFilter(Expressions.createPredicate("is_not_null", column));
  }

  private Fragment shuffleKeys(List<Assignment> keys) {
    List<ColumnReference> columns = Lists.append(Ordering.getColumns(selection.orderings()), rowId);
    List<ColumnReference> keyColumns = Lists.map(keys, Assignment::column);
    Estimate size = context.estimateSize(selection.input());
    Fragment frequentKeys =
        spreadsKeys
            ? reader.planFrequentKeys(
                selection.input(), Lists.map(keys, Assignment::expression), size, List.of())
            : null;
    Fragment rows =
        reader
            .finishScan(
                reader.readRows(
                    selection.input(), listKeyAndOrderColumns(), reader.getKeyPurpose(), Map.of()))
            .addProject(
                Lists.removeDuplicates(Lists.concat(keys, Assignment.createIdentities(columns))));
    Fragment marked =
        frequentKeys == null
            ? rows.addColumns(List.of(new Assignment(isSpread, Expressions.FALSE)))
            : JoinPlanner.markEqualRows(context, rows, keyColumns, frequentKeys, isSpread);
    return reader.shuffleKeys(
        marked,
        count ->
            new Partitioning.HashOrSpread(
                marked.getIndexes(keyColumns),
                Fragment.getIndex(isSpread, marked.columns()),
                marked.getIndexes(List.of(rowId)),
                count),
        selection);
  }

  /** Leaves only the keys with several rows for the sorts, and names each by its least row id. */
  private Fragment findRepeatedRows(Fragment input, List<ColumnReference> keys) {
    List<Assignment> aliases =
        Lists.map(keys, key -> new Assignment(context.registry().createAlias(key), key));
    Expression isRepeat =
        Expressions.createPredicate(
            "or", Expressions.createPredicate("<>", rowId, groupId), isSpread);
    return input
        .addFirstRowMark(keys, List.of(), rowId, rowId, groupId)
        .bufferRows(
            rows -> {
              Fragment repeats = rows.addFilter(isRepeat).addProject(aliases);
              return joinRows(
                  JoinKind.SEMI,
                  rows,
                  repeats,
                  Expressions.matchNullSafely(keys, repeats.columns()));
            })
        .selectColumns(
            Lists.removeDuplicates(
                Lists.concat(
                    Ordering.getColumns(selection.orderings()), List.of(rowId, groupId, isSpread))))
        .addStep("select " + selection.limit() + " per key");
  }

  /** Adds the rank, and removes the rows that are kept for certain. */
  private Fragment rankRows(Fragment rows) {
    WindowFunction lastPosition = WindowFunction.createPeerCount(context.registry());
    List<Ordering> orderings =
        tieColumns.isEmpty() ? breakLastTies(selection.orderings()) : selection.orderings();
    Expression exceedsLimit =
        tieColumns.isEmpty()
            ? Expressions.createPredicate("not", isRankWithinLimit())
            : Expressions.createPredicate(
                ">", lastPosition.column(), Expressions.createBigint(selection.limit()));
    return addWindow(rows, List.of(groupId), orderings, rank, lastPosition)
        .addFilter(Expressions.createPredicate("or", exceedsLimit, isSpread))
        .selectColumns(List.of(rowId, groupId, isSpread, rank.column()));
  }

  private Expression isRankWithinLimit() {
    return Expressions.createPredicate("<=", rank.column(), limit);
  }

  /** Drops all of {@code ranked}, and makes those within the limit candidates. */
  private Fragment listCandidates(Fragment ranked) {
    Expression globalRank =
        Expressions.createCall(
            "case", DataType.INT, isSpread, Expressions.createInt(1), rank.column());
    return ranked.addProject(
        List.of(
            new Assignment(rowId, rowId),
            new Assignment(pairId, Expressions.createNull(pairId.type())),
            new Assignment(isDropped, Expressions.TRUE),
            new Assignment(isSampledPair, Expressions.FALSE),
            new Assignment(candidateRank, Expressions.createIf(isRankWithinLimit(), globalRank))));
  }

  /** Keeps the tied rows with the least ids, and pairs each further tied row with the first one. */
  private Fragment listPairs(Fragment ranked) {
    WindowFunction tiePosition = createRowNumber();
    WindowFunction firstId =
        tiePosition.withCall(context.registry().createAlias(rowId), "first_value", List.of(rowId));
    Expression pair =
        Expressions.createIf(
            Expressions.combineConjuncts(
                List.of(
                    Expressions.createPredicate("not", isSpread),
                    isRankWithinLimit(),
                    Expressions.createPredicate("<>", rowId, firstId.column()))),
            rowId);
    Expression isLate =
        Expressions.createPredicate("not", isWithinLimit(rank.column(), tiePosition.column()));
    Expression spreadRank =
        Expressions.createIf(
            Expressions.createPredicate("and", isSpread, isRankWithinLimit()),
            Expressions.createInt(1));
    Expression isSampled =
        Expressions.createPredicate(
            "and", isInSampledTask(rowId), isInSampledTask(firstId.column()));
    Expression isListed = Expressions.createPredicate("or", isLate, isSpread);
    Expression noRank = Expressions.createNull(DataType.INT);
    return addWindow(
            ranked, List.of(groupId, rank.column()), appendRowId(List.of()), tiePosition, firstId)
        .addExpand(
            List.of(
                List.of(rowId, pair, isListed, isSampled, spreadRank),
                List.of(firstId.column(), pair, Expressions.FALSE, isSampled, noRank)),
            List.of(rowId, pairId, isDropped, isSampledPair, candidateRank))
        .addFilter(
            Expressions.createPredicate(
                "or", isDropped, Expressions.createPredicate("is_not_null", pairId)));
  }

  private Expression isInSampledTask(ColumnReference id) {
    int stride =
        Math.max(
            MIN_SAMPLE_STRIDE, reader.getTaskCount().getEstimatedCount() / MAX_SAMPLED_TASK_COUNT);
    Expression offset =
        Expressions.createCall(
            "%", id.type(), id, Expressions.createBigint(RowIds.createId(stride, 0)));
    return Expressions.createPredicate(
        "<", offset, Expressions.createBigint(RowIds.createId(1, 0)));
  }

  /**
   * Returns no row, but compares the sampled pairs. If many tied rows differ, that refutes the
   * speculation before any later stage has run.
   */
  private PlanNode checkSampledPairs(Fragment stored, List<ColumnReference> columns) {
    Supplier<Fragment> readPairs =
        () ->
            stored
                .selectColumns(List.of(rowId, pairId, isSampledPair))
                .addFilter(isSampledPair)
                .addFilter(Expressions.createPredicate("is_not_null", pairId))
                .selectColumns(List.of(rowId, pairId));
    Fragment rows =
        reader
            .lookUpRows(
                readPairs.get(),
                rowId,
                selection.input(),
                Assignment.createIdentities(tieColumns),
                true)
            .selectColumns(Lists.append(tieColumns, rowId));
    return rows.addDuplicateCheck(readPairs.get(), tieColumns)
        .addFilter(Expressions.FALSE)
        .addProject(
            Lists.map(
                columns, column -> new Assignment(column, Expressions.createNull(column.type()))))
        .root();
  }

  /** Returns the ids of the candidates that are within the limit, in their scan's task. */
  private Fragment findWinners(Fragment stored) {
    Fragment candidates = readNonNull(stored, candidateRank);
    List<Assignment> signs =
        Ordering.assignZeroSigns(
            Lists.filter(selection.input().getColumns(), tieColumns::contains),
            context.registry(),
            context.factory());
    List<ColumnReference> values =
        Lists.removeDuplicates(Lists.concat(listKeyAndOrderColumns(), tieColumns));
    boolean isRare = isSpeculative() || tieColumns.isEmpty();
    Fragment rows =
        reader
            .lookUpRows(
                candidates, rowId, selection.input(), Assignment.createIdentities(values), isRare)
            .addColumns(signs);
    if (isSpeculative()) {
      List<PlanNode> inputs = List.of(checkSampledPairs(stored, rows.columns()), rows.root());
      rows = rows.withRoot(new PlanNode.Union(inputs, rows.root().outputTypes()), rows.columns());
    }
    // A task without candidates does not scan.
    if (isRare) {
      rows = rows.withTraits(candidates.traits()).addStep("look up ties");
    }
    List<ColumnReference> laterKeys =
        Lists.concat(tieColumns, Lists.map(signs, Assignment::column));
    List<Ordering> orderings =
        Lists.concat(selection.orderings(), Lists.map(laterKeys, Ordering::createAscending));
    Fragment numbered = numberCandidates(rows, breakLastTies(orderings));
    Fragment winners =
        context
            .raiseWorstCase(numbered, context.estimateMaxSize(selection.input()).getByteCount())
            .addFilter(isWithinLimit(candidateRank, numbered.columns().getLast()))
            .selectColumns(List.of(rowId));
    return reader
        .returnIds(winners, selection)
        .addProject(List.of(new Assignment(context.registry().createAlias(rowId), rowId)));
  }

  /** Appends each row's position among the candidates of its key, and may omit the later ones. */
  private Fragment numberCandidates(Fragment rows, List<Ordering> orderings) {
    List<ColumnReference> keys = selection.keys();
    if (selection.kind() == SourceSelection.Kind.ALL_TIES) {
      Fragment shuffled = context.graph().shuffleByHash(rows, keys, new Estimate(1, Map.of()));
      return addWindow(shuffled, keys, orderings, WindowFunction.createRank(context.registry()));
    }
    TopN top =
        new TopN(
            rows.toPlaceholder(), keys, orderings, selection.limit(), createRowNumber().column());
    return new WindowPlanner(context).addTopN(rows, top, keys);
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

  private List<Ordering> breakLastTies(List<Ordering> orderings) {
    return selection.kind() == SourceSelection.Kind.ALL_TIES ? orderings : appendRowId(orderings);
  }

  private List<Ordering> appendRowId(List<Ordering> orderings) {
    return Lists.append(orderings, Ordering.createAscending(rowId));
  }

  private WindowFunction createRowNumber() {
    return WindowFunction.createRowNumber(context.registry(), SourcePosition.NONE);
  }
}
