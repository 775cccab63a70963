package io.lineal.coordinator.leader;

import com.google.common.collect.EvictingQueue;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.BranchWrite;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.storage.Store;
import io.lineal.table.commit.ReadValidator;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the commit that would close a cycle of this leader's jobs, each of which has read a table
 * before the next one wrote it. No serial order gives their result. A changed input alone is no
 * cycle. Thread-safe. See journal/bugs/commits/write-skew.md.
 */
final class WriteSkewGuard {
  private static final int MAX_TRANSACTION_COUNT = 10_000;

  /** A transaction that has read a table. Tables are identified by their locations. */
  private static final class Entry {
    final String jobId;
    final long submitTimeMillis;
    final Set<String> readLocations;
    final List<TableTarget> targets;

    /** Null until the transaction has ended. */
    @Nullable List<TableCommit> commits;

    long endTimeMillis = Long.MAX_VALUE;

    Entry(JobSubmission job, List<TableScan> scans, List<TableTarget> targets) {
      this.jobId = job.jobId();
      this.submitTimeMillis = job.submitTimeMillis();
      this.readLocations = scans.stream().map(TableScan::location).collect(Collectors.toSet());
      this.targets = targets;
    }

    /** A read of the transaction's own target is checked by the commit to that table. */
    List<TableTarget> listChangedInputs(Entry writer) {
      return writer.jobId.equals(jobId) || writer.endTimeMillis < submitTimeMillis
          ? List.of()
          : writer.targets.stream()
              .filter(target -> readLocations.contains(target.location()))
              .filter(target -> !listWrittenLocations().contains(target.location()))
              .toList();
    }

    List<String> listWrittenLocations() {
      return targets.stream().map(TableTarget::location).toList();
    }
  }

  private final Queue<Entry> entries = EvictingQueue.create(MAX_TRANSACTION_COUNT);

  /**
   * Must precede the transaction's decision, and be followed by {@link #endTransaction}.
   *
   * @throws LinealException COMMIT_CONFLICT, or STORE_UNAVAILABLE while the other job commits
   */
  void admitTransaction(
      Store store, JobSubmission job, List<TableScan> allScans, List<TableTarget> allTargets) {
    List<TableScan> scans =
        allScans.stream().filter(scan -> !scan.fieldIds().isEmpty() && !scan.isCopy()).toList();
    List<TableTarget> targets =
        allTargets.stream()
            .filter(target -> target.branch().name().equals(BranchWrite.MAIN.name()))
            .filter(target -> target.mode() != TableTarget.WriteMode.ALTER)
            .toList();
    if (scans.isEmpty() || targets.isEmpty()) {
      return;
    }
    Entry entry = new Entry(job, scans, targets);
    for (Entry writer : addEntry(entry)) {
      for (TableTarget input : entry.listChangedInputs(writer)) {
        if (writer.commits != null
            && writer.commits.stream()
                .filter(commit -> commit.isTo(input))
                .anyMatch(commit -> ReadValidator.hasMissedCommit(store, input, commit, scans))) {
          throw new LinealException(
              ErrorCode.COMMIT_CONFLICT,
              "Cannot commit to the tables %s: job %s has changed table %s since this job read it, and its result depends on their earlier rows"
                  .formatted(
                      targets.stream().map(TableTarget::name).toList(),
                      writer.jobId,
                      input.name()));
        }
      }
    }
  }

  /** {@code commits} is empty if the job's current transaction has published nothing. */
  synchronized void endTransaction(String jobId, List<TableCommit> commits) {
    for (Entry entry : entries) {
      if (entry.commits == null && entry.jobId.equals(jobId)) {
        entry.commits = commits;
        entry.endTimeMillis = System.currentTimeMillis();
      }
    }
    entries.removeIf(entry -> entry.commits != null && entry.commits.isEmpty());
  }

  /** Returns the writers of the inputs of {@code entry} from which a cycle leads back to it. */
  private synchronized List<Entry> addEntry(Entry entry) {
    endTransaction(entry.jobId, List.of());
    List<Entry> writers =
        entries.stream()
            .filter(writer -> !entry.listChangedInputs(writer).isEmpty())
            .filter(writer -> precedesEntry(writer, entry, new HashSet<>()))
            .toList();
    for (Entry writer : writers) {
      if (writer.commits == null) {
        throw new LinealException(
            ErrorCode.STORE_UNAVAILABLE,
            "Job %s is committing to a table that this job has read".formatted(writer.jobId));
      }
    }
    entries.add(entry);
    return writers;
  }

  /** Returns whether {@code reader} must precede {@code entry} in a serial order. */
  private boolean precedesEntry(Entry reader, Entry entry, Set<Entry> visited) {
    return visited.add(reader)
        && (!Collections.disjoint(reader.readLocations, entry.listWrittenLocations())
            || entries.stream()
                .filter(writer -> !writer.jobId.equals(entry.jobId))
                .filter(writer -> !reader.listChangedInputs(writer).isEmpty())
                // Only the first step of a cycle is checked by its files, so the others must
                // overlap.
                .filter(writer -> writer.submitTimeMillis <= reader.endTimeMillis)
                .anyMatch(writer -> precedesEntry(writer, entry, visited)));
  }
}
