package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.settings.PlannerSettings.SpeculationMode;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.RowSource;
import io.lineal.planner.logical.SourceSelection;
import io.lineal.planner.stage.SourceReader.DroppedRows;
import io.lineal.planner.statistics.Estimate;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the duplicates of a DISTINCT over a row source, by a shuffle of row ids and key digests.
 *
 * <p>Its first attempt may assume rows to be equal if they are equal in their narrow columns. The
 * first scan then need not read the wide ones, and the checking read, which reads them anyway,
 * compares each dropped row with its survivor. See journal/distinct-speculation.md.
 */
final class DistinctPlanner {
  /** A UUID has 36 bytes, and is likely to be what tells rows apart. */
  private static final int MIN_OMITTED_WIDTH = 64;

  private final StageContext context;
  private final SourceReader reader;
  private final SourceSelection selection;
  private final LogicalNode plan;
  private final ColumnReference rowId;
  private final ColumnReference survivorId;
  private final ColumnReference survivorOrder;
  private final List<ColumnReference> partitionColumns;

  /** What the shuffle has besides the digest. */
  private final List<ColumnReference> shuffledColumns;

  /** The keys that the first attempt does not read; none if it does not speculate. */
  private final List<ColumnReference> omittedKeys;

  /** The digest of all keys; empty if they are no wider than it. */
  private final List<Assignment> words;

  private final double rowCount;

  /**
   * @param plan the DISTINCT, or projections above it
   * @param columns of {@code plan}, which the consumer needs in the same shuffle
   * @param partitionColumns those of {@code columns} by which the consumer partitions that shuffle
   */
  DistinctPlanner(
      StageContext context,
      SourceReader reader,
      SourceSelection selection,
      LogicalNode plan,
      List<ColumnReference> columns,
      List<ColumnReference> partitionColumns) {
    this.context = context;
    this.reader = reader;
    this.selection = selection;
    this.plan = plan;
    this.partitionColumns = partitionColumns;
    rowId = reader.getSource().getRowId();
    survivorId = context.registry().createAlias(rowId);
    survivorOrder =
        selection.orderings().isEmpty() ? rowId : selection.orderings().getFirst().column();
    rowCount = reader.countScannedRows(selection.input());
    words = reader.createDigest(selection);
    shuffledColumns =
        Lists.removeDuplicates(
            Lists.concat(
                Lists.concat(columns, words.isEmpty() ? selection.keys() : List.of()),
                List.of(survivorOrder, rowId)));
    omittedKeys = findOmittedKeys(Lists.append(columns, survivorOrder));
  }

  /** Returns none if the other keys are unlikely to tell the rows apart. */
  private List<ColumnReference> findOmittedKeys(List<ColumnReference> columns) {
    RowSource source = reader.getSource();
    List<LogicalNode> filters =
        Lists.filter(
            RowSource.listOperators(plan), node -> node instanceof Filter || node instanceof Join);
    Set<ColumnReference> usedColumns =
        source.findSourceColumns(
            Lists.concat(
                columns,
                Expressions.getColumns(Lists.flatMap(filters, LogicalNode::getExpressions))));
    boolean isForced = reader.getSpeculationMode() == SpeculationMode.ALWAYS;
    Set<ColumnReference> wideColumns = new HashSet<>();
    for (Scan scan : RowSource.listScans(plan)) {
      Estimate table = context.estimateSize(scan);
      wideColumns.addAll(
          Lists.filter(
              scan.columns(),
              column ->
                  !usedColumns.contains(column)
                      && column.type().getLayout() != Layout.LONG
                      && column.type().getLayout() != Layout.INT128
                      && (isForced || table.getColumn(column).byteWidth() >= MIN_OMITTED_WIDTH)));
    }
    List<ColumnReference> omitted =
        Lists.filter(
            selection.keys(),
            key -> !Collections.disjoint(source.findSourceColumns(List.of(key)), wideColumns));
    Estimate input = context.estimateSize(selection.input());
    // With n rows and n^2 possible keys, independent values give less than one equal pair.
    double keyCount =
        selection.keys().stream()
            .filter(key -> !omitted.contains(key))
            .mapToDouble(key -> input.getColumn(key).domainSize())
            .reduce(1, (first, second) -> first * second);
    return reader.getSpeculationMode() != SpeculationMode.NEVER
            && (isForced || keyCount >= rowCount * rowCount)
        ? omitted
        : List.of();
  }

  SourceSelection getSelection() {
    return selection;
  }

  boolean isSpeculative() {
    return !omittedKeys.isEmpty();
  }

  /** Returns the columns of {@link #readKeys} in which duplicates are equal. */
  List<ColumnReference> getKeys() {
    return Lists.concat(
        getSelectiveKeys(), isSpeculative() ? findShuffledKeys().values() : List.of());
  }

  private List<ColumnReference> getSelectiveKeys() {
    return words.isEmpty() ? selection.keys() : Lists.map(words, Assignment::column);
  }

  /**
   * Maps the digested keys that the shuffle has too, and that a short digest need not cover, to
   * their columns in the shuffle. A view above the DISTINCT renames them.
   */
  private Map<ColumnReference, ColumnReference> findShuffledKeys() {
    Map<ColumnReference, ColumnReference> columnsByKey = new LinkedHashMap<>();
    for (ColumnReference column : words.isEmpty() ? List.<ColumnReference>of() : shuffledColumns) {
      Expression value = column;
      for (LogicalNode node = plan; node instanceof Project project; node = project.input()) {
        value = project.getDefinitions().getOrDefault(value, value);
      }
      if (value instanceof ColumnReference key && selection.keys().contains(key)) {
        columnsByKey.putIfAbsent(key, column);
      }
    }
    return columnsByKey;
  }

  /** Returns the input of the shuffle. */
  Fragment readKeys(SourceReader.Purpose purpose) {
    Fragment exact = readKeys(List.of(), words, purpose);
    if (!isSpeculative()) {
      return reader.finishScan(exact);
    }
    Estimate input = context.estimateSize(selection.input());
    Map<ColumnReference, ColumnReference> columnsByKey = findShuffledKeys();
    List<ColumnReference> shuffled = List.copyOf(columnsByKey.keySet());
    List<Assignment> shortWords =
        ShortDigest.shortenWords(
            Lists.map(words, Assignment::column),
            Lists.filter(selection.keys(), key -> !omittedKeys.contains(key)),
            shuffled,
            ShortDigest.countBits(
                Lists.filter(shuffled, key -> !partitionColumns.contains(columnsByKey.get(key))),
                input,
                rowCount));
    Fragment optimistic = readKeys(omittedKeys, shortWords, purpose);
    return reader.finishScan(
        optimistic.withRoot(
            new PlanNode.Speculation(optimistic.root(), exact.root(), exact.root().outputTypes()),
            exact.columns()));
  }

  private Fragment readKeys(
      List<ColumnReference> omitted, List<Assignment> digest, SourceReader.Purpose purpose) {
    List<Assignment> outputs =
        Lists.concat(
            Lists.map(
                shuffledColumns,
                column ->
                    new Assignment(
                        column,
                        omitted.contains(column) ? Expressions.createNull(column.type()) : column)),
            digest);
    return reader
        .readRows(
            plan,
            Expressions.getColumns(Lists.map(outputs, Assignment::expression)),
            purpose,
            Map.of(selection, DroppedRows.NONE))
        .addProject(outputs);
  }

  /** Appends {@code isKept} to the shuffled keys. */
  Fragment markSurvivors(Fragment input, ColumnReference isKept) {
    // The joins hash the partition keys anyway.
    List<ColumnReference> filteredKeys =
        Lists.removeDuplicates(Lists.concat(getSelectiveKeys(), partitionColumns));
    return input
        .addFirstRowMark(
            filteredKeys,
            Lists.filter(getKeys(), key -> !filteredKeys.contains(key)),
            survivorOrder,
            rowId,
            survivorId)
        .addColumns(
            List.of(new Assignment(isKept, Expressions.createPredicate("=", rowId, survivorId))))
        .addStep("deduplicate");
  }

  /**
   * Returns {@code columns} of the marked rows, followed by {@code duplicateId}, which is the row
   * id of a duplicate, and NULL otherwise. If the attempt may speculate, each duplicate is emitted
   * again, under its survivor's id.
   */
  Fragment listDuplicates(
      Fragment marked,
      List<ColumnReference> columns,
      ColumnReference isKept,
      ColumnReference duplicateId) {
    Expression isDropped = Expressions.createPredicate("not", isKept);
    Expression droppedId = Expressions.createIf(isDropped, rowId);
    if (!isSpeculative()) {
      return marked.addProject(
          Lists.append(
              Assignment.createIdentities(columns), new Assignment(duplicateId, droppedId)));
    }
    List<Expression> survivorRow =
        Lists.map(
            columns,
            column ->
                column.equals(rowId)
                    ? Expressions.createIf(isDropped, survivorId)
                    : Expressions.createNull(column.type()));
    return marked
        .addExpand(
            List.of(Lists.append(columns, droppedId), Lists.append(survivorRow, droppedId)),
            Lists.append(columns, duplicateId))
        .addFilter(Expressions.createPredicate("is_not_null", rowId));
  }

  /** Returns the values, over the selection's input, in which two merged rows can differ. */
  List<Expression> listAssumedValues() {
    List<ColumnReference> keys =
        words.isEmpty()
            ? omittedKeys
            : Lists.filter(selection.keys(), key -> !shuffledColumns.contains(key));
    return Lists.map(
        Lists.filter(selection.outputs(), output -> keys.contains(output.column())),
        Assignment::expression);
  }

  /** Plans the stages of a DISTINCT that shares no shuffle with its consumer. */
  DroppedRows planDroppedRows() {
    Fragment rows = readKeys(reader.getKeyPurpose());
    Fragment keys =
        reader.shuffleKeys(
            rows, count -> new Partitioning.Hash(rows.getIndexes(getKeys()), count), selection);
    ColumnReference isKept = context.registry().createColumn("", DataType.BOOLEAN, List.of());
    ColumnReference duplicateId = context.registry().createAlias(rowId);
    Fragment duplicates =
        markSurvivors(keys, isKept).addFilter(Expressions.createPredicate("not", isKept));
    Fragment pairs =
        reader.returnIds(
            listDuplicates(duplicates, List.of(rowId), isKept, duplicateId), selection);
    return new DroppedRows(
        pairs
            .addFilter(Expressions.createPredicate("=", rowId, duplicateId))
            .selectColumns(List.of(rowId)),
        isSpeculative() ? pairs : null,
        listAssumedValues(),
        keys.getStageId());
  }
}
