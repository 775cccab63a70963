package io.lineal.scheduler.lineage;

import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.state.StageState;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Describes a job's current commit group as a transaction. */
final class TransactionCommands {
  private TransactionCommands() {}

  static Command.RunTransaction createCommand(
      JobRuntime job, Command.RunTransaction.Goal goal, long nowMillis) {
    List<TableUpdate> updates =
        job.state.isPublishing() && !job.state.isPlanDiscarded()
            ? job.state.listPendingTableStages().stream()
                .map(stage -> createUpdate(job, stage))
                .toList()
            : List.of();
    LogRecord.CommitBlocked block = job.state.findCommitBlock();
    return new Command.RunTransaction(
        job.state.getSubmission(),
        job.getCommitRequestId(),
        goal,
        List.copyOf(job.state.getSubmission().listTransactionUris().values()),
        job.state.getTransactionIndex(),
        updates,
        JobLifecycle.getCommits(job),
        job.isResumed() || JobLifecycle.getCommits(job).stream().anyMatch(TableCommit::adopted),
        job.isCommitInherited(),
        block == null ? 0 : Math.max(0, nowMillis - block.timeMillis()));
  }

  private static TableUpdate createUpdate(JobRuntime job, StageState stage) {
    TableTarget target = Objects.requireNonNull(stage.findTarget());
    if (target.mode() == TableTarget.WriteMode.ALTER) {
      return new TableUpdate.MetadataChange(target);
    }
    BitSet lineage = (BitSet) job.state.getGraph().getAncestors(stage.getId()).clone();
    lineage.set(stage.getId());
    Map<Integer, Long> stageAttemptIds = new TreeMap<>();
    for (StageRuntime run : job.getRuns()) {
      if (lineage.get(run.stage.getId()) && !run.stage.isDeterministic()) {
        stageAttemptIds.put(run.stage.getId(), job.state.getStageAttemptId(run.getId()));
      }
    }
    return new TableUpdate.DataChange(
        target,
        stage.getAttempt().getFiles(),
        stageAttemptIds,
        lineage.stream().anyMatch(id -> job.state.getStage(id).wasRefuted()));
  }
}
