package io.lineal.coordinator.standalone;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.log.LogCodec;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.JobTable;
import io.lineal.storage.Store;
import io.lineal.storage.log.FencedLog;
import io.lineal.transaction.TransactionRecord;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Reads the log of a run or a cluster without fencing it. */
public final class OpenCommits {
  private OpenCommits() {}

  /** A table to which a job may commit, or has committed although its log lacks that. */
  public record OpenCommit(String transactionId, TableTarget target) {}

  public static Collection<DurableJob> readRunningJobs(Store store, String stateUri) {
    return replayLog(store, stateUri).getRunningJobs();
  }

  public static JobTable replayLog(Store store, String stateUri) {
    FencedLog.Update update =
        new FencedLog(store, new StateLayout(stateUri).getLogDirectory(), "reader").readUpdate();
    JobTable jobs = new JobTable();
    Stream.concat(Stream.ofNullable(update.snapshot()), update.entries().stream())
        .flatMap(payload -> LogCodec.decodeRecords(payload).stream())
        .forEachOrdered(jobs::applyRecord);
    return jobs;
  }

  public static List<OpenCommit> listCommits(Store store, String runUri) {
    return readRunningJobs(store, runUri).stream()
        .filter(DurableJob::isPublishing)
        .flatMap(
            job ->
                job.listPendingTableStages().stream()
                    .map(
                        stage ->
                            new OpenCommit(
                                TransactionRecord.formatId(job.getId(), job.getTransactionIndex()),
                                Objects.requireNonNull(stage.findTarget()))))
        .toList();
  }
}
