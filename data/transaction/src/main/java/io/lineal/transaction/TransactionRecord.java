package io.lineal.transaction;

import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.core.table.ViewAccess;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Everything that any process needs to publish one commit group.
 *
 * @param index the position of this transaction in {@code job.transactionUris}
 * @param startTimeMillis decides only when other processes stop waiting for the owner
 * @param outputDigest identifies the task outputs, which differ between copies of the job's log
 * @param updates in script order; none in a {@link ViewTransaction}
 * @param inputs the job's scans
 * @param earlierCommits those of the job's earlier transactions
 * @param runningJobs null in the records of releases up to 0.4.0
 * @param views has the job's writes only from its last commit group on
 */
public record TransactionRecord(
    JobIdentity job,
    int index,
    long startTimeMillis,
    String outputDigest,
    List<TableUpdate> updates,
    List<TableScan> inputs,
    List<TableCommit> earlierCommits,
    @Nullable ConcurrentJobs runningJobs,
    ViewAccess views) {
  public TransactionRecord {
    // Version 1 has no views.
    views = Objects.requireNonNullElse(views, ViewAccess.NONE);
  }

  /** Describes a transaction that tells nothing about other jobs. */
  public TransactionRecord(
      JobIdentity job,
      int index,
      long startTimeMillis,
      String outputDigest,
      List<TableUpdate> updates,
      List<TableScan> inputs,
      List<TableCommit> earlierCommits) {
    this(
        job,
        index,
        startTimeMillis,
        outputDigest,
        updates,
        inputs,
        earlierCommits,
        null,
        ViewAccess.NONE);
  }

  public static String formatId(String jobId, int index) {
    return jobId + "-" + index;
  }

  public static String parseJobId(String transactionId) {
    return transactionId.substring(0, Math.max(transactionId.lastIndexOf('-'), 0));
  }

  public String getId() {
    return formatId(job.jobId(), index);
  }

  public String getUri() {
    return job.transactionUris().get(index);
  }

  public boolean hasSeveralTables() {
    return updates.size() > 1;
  }

  public List<String> listTableNames() {
    return updates.stream().map(update -> update.target().name()).toList();
  }

  /** Returns whether neither the job's submit nor its earlier commits have seen the table. */
  public boolean isNewTable(TableTarget target) {
    return !target.existedAtSubmit()
        && earlierCommits.stream().noneMatch(commit -> commit.isTo(target));
  }

  TransactionRecord removePredicates() {
    return new TransactionRecord(
        job,
        index,
        startTimeMillis,
        outputDigest,
        updates,
        inputs.stream().map(scan -> scan.withSchema(scan.schema(), scan.columns(), null)).toList(),
        earlierCommits,
        runningJobs,
        views);
  }

  /** New tables go first: they have no marker, so another job can still take their names. */
  List<TableUpdate> listInPublicationOrder() {
    return updates.stream()
        .sorted(Comparator.comparing(update -> !isNewTable(update.target())))
        .toList();
  }

  /** Returns whether {@code table} exists, and has not replaced the one that the job has seen. */
  boolean isExpectedTable(TableTarget target, LoadedTable table) {
    return table.exists()
        && (target.base() == null || Objects.equals(target.base().uuid(), table.findUuid()))
        && earlierCommits.stream()
            .filter(commit -> commit.isTo(target) && commit.tableUuid() != null)
            .allMatch(commit -> Objects.equals(commit.tableUuid(), table.findUuid()));
  }

  public Marker createMarker(
      Marker.State state, @Nullable String tableUuid, @Nullable TableCommit commit) {
    boolean isWholeJob = !hasSeveralTables() && job.transactionUris().size() == 1;
    return new Marker(getId(), state, getUri(), tableUuid, job.keyDigest(), isWholeJob, commit);
  }
}
