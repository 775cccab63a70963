package io.lineal.planner.analyzer.statement;

import io.lineal.core.expression.Expression;
import io.lineal.core.table.TableTarget;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.analyzer.query.RewrittenTable;
import io.lineal.planner.analyzer.query.SharedRelation;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a table between two statements of a script.
 *
 * @param stored null if the script has replaced all stored rows
 * @param newRows the rows that the script has added; null before its first write of the table
 */
public record ChangedTable(@Nullable RewrittenTable stored, @Nullable SharedRelation newRows) {
  public ChangedTable applyStatement(
      Statement.ChangeRows statement,
      TableTarget target,
      @Nullable Relation source,
      QueryContext context) {
    Expression deletion =
        stored == null || source != null || !statement.clauses().getFirst().deletes()
            ? null
            : new ChangeAnalyzer(statement, target, stored.readRows(context), null, context)
                .findRowPredicate();
    RewrittenTable remaining =
        stored == null || deletion == null
            ? stored
            : stored.removeFiles(
                new MatchingFiles(stored.table().table(), context.factory()).findUris(deletion));
    return new ChangedTable(remaining, newRows).changeRows(statement, target, source, context);
  }

  private ChangedTable changeRows(
      Statement.ChangeRows statement,
      TableTarget target,
      @Nullable Relation source,
      QueryContext context) {
    SharedRelation addressed = newRows == null ? null : addAddresses(newRows, statement, context);
    List<Relation> parts = new ArrayList<>();
    if (stored != null) {
      parts.add(stored.readRows(context));
    }
    if (addressed != null) {
      parts.add(addressed.createRead(context.registry()));
    }
    Relation targetRows = RewrittenTable.combineRows(parts, context);
    ChangeAnalyzer.Changes changes =
        new ChangeAnalyzer(statement, target, targetRows, source, context).analyzeChanges();
    List<Relation> added = new ArrayList<>(List.of(changes.addedRows()));
    if (addressed != null) {
      added.add(
          RewrittenTable.removeAddress(
              changes
                  .removedRows()
                  .removeFrom(addressed.createRead(context.registry()), false, context)));
    }
    return new ChangedTable(
        stored == null ? null : stored.addRemoval(changes.removedRows(), changes.filePredicate()),
        new SharedRelation(target.name(), RewrittenTable.combineRows(added, context)));
  }

  public Relation readRows(QueryContext context) {
    Relation added = Objects.requireNonNull(newRows).createRead(context.registry());
    return stored == null
        ? added
        : RewrittenTable.combineRows(List.of(stored.readVisibleRows(context), added), context);
  }

  /** Rows without a file get negative addresses, which hold only for {@code statement}. */
  private static SharedRelation addAddresses(
      SharedRelation rows, Statement.ChangeRows statement, QueryContext context) {
    Relation read = rows.createRead(context.registry());
    Expression id =
        context
            .factory()
            .createCall(
                "monotonically_increasing_id",
                List.of(),
                context.source().identifyCall(statement.table()));
    Expression address = context.factory().createCall("-", Expressions.createBigint(-1), id);
    return new SharedRelation(
        rows.source().getName(),
        RewrittenTable.projectValues(
            read,
            Lists.append(read.getNames(), ""),
            Lists.append(read.getColumns(), address),
            context));
  }
}
