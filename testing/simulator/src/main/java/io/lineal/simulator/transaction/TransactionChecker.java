package io.lineal.simulator.transaction;

import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableUpdate;
import io.lineal.simulator.check.Violation;
import io.lineal.storage.Store;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.StepResult;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Holds the rows and files of the model's tables, and checks the invariants that its messages name.
 */
final class TransactionChecker implements ModelTables.Contents {
  private static final class Job {
    final Map<String, UnaryOperator<List<Integer>>> changesByTable = new TreeMap<>();
    final Set<String> publishedTables = new TreeSet<>();
    final Set<String> cleanedTables = new TreeSet<>();
    boolean isReportedAborted;
  }

  private final Store objects;
  private final Map<String, Job> jobsById = new TreeMap<>();
  private final Map<String, List<Integer>> rowsByTable = new TreeMap<>();
  private int rowCount;
  private int dropCount;

  TransactionChecker(Store objects) {
    this.objects = objects;
  }

  List<Integer> getRows(String table) {
    return rowsByTable.getOrDefault(table, List.of());
  }

  /** Returns {@code rows} and one that no table has had. */
  List<Integer> addNewRow(List<Integer> rows) {
    return Stream.concat(rows.stream(), Stream.of(rowCount++)).toList();
  }

  void appendExternally(String table) {
    rowsByTable.put(table, addNewRow(getRows(table)));
  }

  /** The rows still count as conserved. */
  void dropTable(String table) {
    rowsByTable.put(table + "-dropped-" + ++dropCount, getRows(table));
    rowsByTable.remove(table);
  }

  void stageChange(String jobId, String table, UnaryOperator<List<Integer>> change) {
    getJob(jobId).changesByTable.put(table, change);
  }

  @Override
  public boolean hasFiles(TransactionRecord record, TableUpdate update) {
    return !getJob(record.job().jobId()).cleanedTables.contains(update.target().name());
  }

  @Override
  public void publishUpdate(TransactionRecord record, TableUpdate update, TableCommit commit) {
    String id = record.job().jobId();
    Job job = getJob(id);
    String table = commit.tableName();
    TransactionDirectory directory = new TransactionDirectory(objects, record.getUri());
    Outcome outcome = directory.findOutcome();
    Violation.checkThat(
        job.publishedTables.add(table), "At most once: %s published %s twice", id, table);
    Violation.checkThat(
        directory.isDecided() && outcome == null,
        "Decision first: %s published %s with the outcome %s",
        id,
        table,
        outcome);
    Violation.checkThat(
        !job.isReportedAborted, "True report: %s published %s after its abort", id, table);
    Violation.checkThat(
        hasFiles(record, update), "Files retained: %s published deleted files of %s", id, table);
    rowsByTable.put(
        table, Objects.requireNonNull(job.changesByTable.get(table)).apply(getRows(table)));
  }

  void checkResult(String jobId, StepResult result) {
    Job job = getJob(jobId);
    job.isReportedAborted |= result instanceof StepResult.Aborted;
    Violation.checkThat(
        result instanceof StepResult.Committed
            ? isComplete(job)
            : !job.isReportedAborted || job.publishedTables.isEmpty(),
        "True report: %s reports %s, but published %s",
        jobId,
        result,
        job.publishedTables);
  }

  void deleteFiles(String jobId, String table) {
    Violation.checkThat(
        !getJob(jobId).publishedTables.contains(table),
        "Files retained: cleanup of %s deleted published files of %s",
        jobId,
        table);
    getJob(jobId).cleanedTables.add(table);
  }

  /** Called after a job without faults has used each table. */
  void checkAtomicity() {
    jobsById.forEach(
        (id, job) ->
            Violation.checkThat(
                job.publishedTables.isEmpty() || isComplete(job),
                "All or none: %s published only %s",
                id,
                job.publishedTables));
  }

  void checkRows() {
    Violation.checkThat(
        rowsByTable.values().stream()
            .flatMap(List::stream)
            .sorted()
            .toList()
            .equals(IntStream.range(0, rowCount).boxed().toList()),
        "Rows conserved: %s are not the %d inserted rows",
        rowsByTable,
        rowCount);
  }

  private static boolean isComplete(Job job) {
    return job.publishedTables.equals(job.changesByTable.keySet());
  }

  private Job getJob(String jobId) {
    return jobsById.computeIfAbsent(jobId, _ -> new Job());
  }
}
