package io.lineal.coordinator.commit;

import com.google.common.collect.EvictingQueue;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableRead;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.core.table.ViewAccess;
import io.lineal.core.table.ViewWrite;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.storage.Store;
import io.lineal.table.conflict.ReadValidator;
import io.lineal.table.write.CommitRequest;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the commit that would close a cycle of this leader's jobs, each of which has read a table
 * or a view before the next one wrote it. No serial order gives their result. A changed input alone
 * is no cycle. Thread-safe. See journal/bugs/commits/write-skew.md.
 */
final class WriteSkewGuard {
  private static final int MAX_TRANSACTION_COUNT = 10_000;

  /** A transaction of a job that has read a table or a view, or that job's changes of views. */
  private static final class Entry {
    final String jobId;
    final long submitTimeMillis;
    final Set<TableRead> reads;
    final List<TableTarget> targets;

    /** The writes follow the job's last transaction, which stands for them. */
    final ViewAccess views;

    /** Without their files. Once the heap is short, the reads count as those of whole tables. */
    final SoftReference<List<TableScan>> scans;

    /** Null until the transaction has ended. */
    @Nullable List<TableCommit> commits;

    long endTimeMillis = Long.MAX_VALUE;

    /** Set only for a job that writes views, which may have failed without applying them. */
    volatile long jobEndTimeMillis = Long.MAX_VALUE;

    Entry(JobSubmission job, List<TableScan> scans, List<TableTarget> targets, ViewAccess views) {
      this.views = views;
      this.jobId = job.jobId();
      this.submitTimeMillis = job.submitTimeMillis();
      this.reads = scans.stream().map(TableScan::getRead).collect(Collectors.toSet());
      this.targets = targets;
      this.scans = new SoftReference<>(scans.stream().map(TableScan::removeFiles).toList());
    }

    /** A read of the transaction's own target is checked by the commit to that table. */
    List<TableTarget> listChangedInputs(Entry writer) {
      return writer.endTimeMillis < submitTimeMillis || writer.jobId.equals(jobId)
          ? List.of()
          : writer.targets.stream()
              .filter(
                  target ->
                      reads.stream()
                          .anyMatch(
                              read ->
                                  read.isChangedBy(target)
                                      && targets.stream().noneMatch(read::isValidatedBy)))
              .toList();
    }

    @Nullable ViewWrite findChangedView(Entry writer) {
      return writer.jobEndTimeMillis < submitTimeMillis || writer.jobId.equals(jobId)
          ? null
          : writer.views.findMissedWrite(views);
    }

    void markEnded(List<TableCommit> publishedCommits) {
      commits = publishedCommits;
      endTimeMillis = System.currentTimeMillis();
    }

    boolean mayHaveMissed(Entry writer) {
      return findChangedView(writer) != null || !listChangedInputs(writer).isEmpty();
    }

    boolean hasRead(TableTarget target) {
      return reads.stream().anyMatch(read -> read.isChangedBy(target));
    }

    boolean hasScan(TableTarget target, Predicate<TableScan> condition) {
      List<TableScan> retainedScans = scans.get();
      return retainedScans == null
          ? hasRead(target)
          : retainedScans.stream().filter(scan -> scan.isChangedBy(target)).anyMatch(condition);
    }
  }

  private final Queue<Entry> entries = EvictingQueue.create(MAX_TRANSACTION_COUNT);

  /** The admitted entries with changes of views, until their jobs end. */
  private final Map<String, Entry> viewWritersByJobId = new ConcurrentHashMap<>();

  /**
   * Must precede the transaction's decision, and be followed by {@link #endTransaction}. The two
   * steps of a cycle that this transaction is part of are checked by their files.
   *
   * @throws LinealException COMMIT_CONFLICT, or STORE_UNAVAILABLE while the other job commits
   */
  void admitTransaction(Store store, Command.RunTransaction command, List<TableScan> allScans) {
    List<TableScan> scans = allScans.stream().filter(TableScan::hasRead).toList();
    List<TableUpdate> updates = command.updates();
    if ((scans.isEmpty() && command.job().plan().views().reads().isEmpty()) || updates.isEmpty()) {
      return;
    }
    Entry entry =
        new Entry(
            command.job(),
            scans,
            updates.stream().map(TableUpdate::target).toList(),
            selectViews(command));
    Map<TableUpdate, Predicate<TableScan>> previews = new HashMap<>();
    Predicate<Entry> hasMissedUpdate =
        reader ->
            updates.stream()
                .anyMatch(
                    update ->
                        reader.hasScan(
                            update.target(),
                            scan ->
                                previews
                                    .computeIfAbsent(
                                        update,
                                        _ -> previewUpdate(store, command, update, allScans))
                                    .test(scan)));
    admitEntry(store, entry, scans, hasMissedUpdate);
  }

  /**
   * Must precede a job's changes of views, and be followed by {@link #endJob}. It checks those that
   * no transaction has stood for, and throws like {@link #admitTransaction}.
   */
  void admitViewWrites(Store store, JobSubmission job) {
    List<TableScan> scans =
        PlanScans.listScans(job.plan()).stream().filter(TableScan::hasRead).toList();
    Entry entry = new Entry(job, scans, List.of(), job.plan().views());
    if (entry.views.writes().isEmpty()
        || (scans.isEmpty() && entry.views.reads().isEmpty())
        || viewWritersByJobId.containsKey(job.jobId())) {
      return;
    }
    try {
      admitEntry(store, entry, scans, _ -> false);
    } catch (RuntimeException e) {
      endTransaction(job.jobId(), List.of());
      throw e;
    }
    synchronized (this) {
      entry.markEnded(List.of());
    }
  }

  static ViewAccess selectViews(Command.RunTransaction command) {
    ViewAccess views = command.job().plan().views();
    boolean isLast = command.index() == command.job().listTransactionUris().size() - 1;
    return isLast ? views : views.removeWrites();
  }

  void endJob(String jobId) {
    Entry entry = viewWritersByJobId.remove(jobId);
    if (entry != null) {
      entry.jobEndTimeMillis = System.currentTimeMillis();
    }
  }

  private void admitEntry(
      Store store, Entry entry, List<TableScan> scans, Predicate<Entry> hasMissedUpdate) {
    addEntry(entry)
        .forEach(
            (writer, readers) -> {
              if (readers.stream()
                  .anyMatch(
                      reader ->
                          reader.findChangedView(entry) != null || hasMissedUpdate.test(reader))) {
                checkInputs(store, entry, scans, writer);
              }
            });
  }

  private static Predicate<TableScan> previewUpdate(
      Store store, Command.RunTransaction command, TableUpdate update, List<TableScan> scans) {
    return ReadValidator.previewCommit(
        store,
        CommitRequest.describeUpdate(
            command.job().jobId(), update, scans, command.earlierCommits(), false));
  }

  private static void checkInputs(Store store, Entry entry, List<TableScan> scans, Entry writer) {
    ViewWrite view = entry.findChangedView(writer);
    if (view != null) {
      throw ReadValidator.createSkewConflict(entry.targets, writer.jobId, "view " + view.name());
    }
    for (TableTarget input : entry.listChangedInputs(writer)) {
      ReadValidator.checkInput(
          store,
          entry.targets,
          scans,
          writer.jobId,
          input,
          Objects.requireNonNullElse(writer.commits, List.of()));
    }
  }

  /** {@code commits} is empty if the job's current transaction has published nothing. */
  synchronized void endTransaction(String jobId, List<TableCommit> commits) {
    for (Iterator<Entry> iterator = entries.iterator(); iterator.hasNext(); ) {
      Entry entry = iterator.next();
      if (entry.commits == null && entry.jobId.equals(jobId)) {
        entry.markEnded(commits);
        if (commits.isEmpty()) {
          iterator.remove();
          viewWritersByJobId.remove(jobId, entry);
        }
      }
    }
  }

  /**
   * Returns the writers of the inputs of {@code entry} from which a cycle leads back to it, each
   * with the last jobs of those cycles, which have read a target of {@code entry}.
   */
  private synchronized Map<Entry, List<Entry>> addEntry(Entry entry) {
    endTransaction(entry.jobId, List.of());
    Predicate<Entry> hasReadTarget =
        reader ->
            entry.targets.stream().anyMatch(reader::hasRead)
                || reader.findChangedView(entry) != null;
    Map<Entry, List<Entry>> readersByWriter = new LinkedHashMap<>();
    // The search is quadratic, and most targets have no reader.
    for (Entry writer : entries.stream().anyMatch(hasReadTarget) ? entries : List.<Entry>of()) {
      if (!entry.mayHaveMissed(writer)) {
        continue;
      }
      Set<Entry> successors = new HashSet<>();
      collectSuccessors(writer, entry.jobId, successors);
      List<Entry> readers = successors.stream().filter(hasReadTarget).toList();
      if (!readers.isEmpty() && writer.commits == null) {
        throw new LinealException(
            ErrorCode.STORE_UNAVAILABLE,
            "Job %s is committing to a table that this job has read".formatted(writer.jobId));
      }
      readersByWriter.put(writer, readers);
    }
    entries.add(entry);
    if (!entry.views.writes().isEmpty()) {
      viewWritersByJobId.put(entry.jobId, entry);
    }
    return readersByWriter;
  }

  /** Adds {@code reader}, and the transactions that must follow it in a serial order. */
  private void collectSuccessors(Entry reader, String excludedJobId, Set<Entry> successors) {
    if (successors.add(reader)) {
      for (Entry writer : entries) {
        // These steps of a cycle are not checked by their files, so they must overlap.
        if (writer.submitTimeMillis <= reader.endTimeMillis
            && reader.mayHaveMissed(writer)
            && !writer.jobId.equals(excludedJobId)) {
          collectSuccessors(writer, excludedJobId, successors);
        }
      }
    }
  }
}
