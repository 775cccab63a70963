package io.lineal.coordinator.leader;

import io.lineal.coordinator.metrics.CoordinatorMetrics;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.Event;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.CommitRequest;
import io.lineal.table.JobCleaner;
import io.lineal.table.TableCommitter;
import io.lineal.table.iceberg.CommitDeniedException;
import io.lineal.table.iceberg.CommitRefusedException;
import java.util.List;
import java.util.stream.Stream;

/** Makes one attempt at a commit or cleanup command, and returns the event that answers it. */
final class StoreTasks {
  private final Store store;
  private final TableCommitter committer;
  private final JobCleaner cleaner;
  private final CoordinatorMetrics metrics;
  private final CatalogDenials denials = new CatalogDenials();

  StoreTasks(LeaderContext context) {
    this.store = context.store();
    this.committer = new TableCommitter(context.store());
    this.cleaner = new JobCleaner(context.store());
    this.metrics = context.metrics();
  }

  Event writeMountProbes(Command.WriteMountProbes command) {
    String jobId = command.job().jobId();
    try {
      for (StagePlan stage : command.job().plan().stages()) {
        if (stage.output() instanceof StageOutput.TableWrite(TableTarget target)
            && target.dataLocation().startsWith(Uris.FILE_PREFIX)) {
          store.putObject(JobLayout.getMountProbeUri(target, jobId), List.of());
        }
      }
      return new Event.MountProbesWritten(jobId, command.requestId());
    } catch (LinealException e) {
      return new Event.PrepareFailed(
          jobId, command.requestId(), e.getCode(), String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      JobLogger.logFailure(jobId, "mount probe", e);
      return new Event.PrepareFailed(jobId, command.requestId(), ErrorCode.INTERNAL, e.toString());
    }
  }

  Event prepareCommit(Command.PrepareCommit command) {
    String jobId = command.job().jobId();
    try {
      CommitRequest request =
          new CommitRequest(
              jobId,
              command.target(),
              command.files(),
              listScans(command.job().plan()),
              command.stageAttemptIds());
      CommitIntent intent = committer.prepareCommit(request);
      denials.recordNewIntent(jobId);
      return new Event.CommitPrepared(jobId, command.requestId(), intent);
    } catch (LinealException e) {
      boolean awaitsRenewal =
          e.getCode() == ErrorCode.ACCESS_DENIED
              && command.target().catalogUrl() != null
              && !denials.recordDenial(jobId);
      return new Event.PrepareFailed(
          jobId,
          command.requestId(),
          awaitsRenewal ? ErrorCode.STORE_UNAVAILABLE : e.getCode(),
          String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      JobLogger.logFailure(jobId, "commit preparation", e);
      return new Event.PrepareFailed(jobId, command.requestId(), ErrorCode.INTERNAL, e.toString());
    }
  }

  Event publishCommit(Command.PublishCommit command) {
    String jobId = command.job().jobId();
    try {
      boolean committed = committer.publishCommit(command.intent());
      denials.removeJob(jobId);
      return new Event.CommitResolved(jobId, command.requestId(), committed);
    } catch (CommitDeniedException e) {
      if (denials.recordDenial(jobId) && denials.isKnownUnapplied(jobId)) {
        return new Event.CommitRefused(
            jobId,
            command.requestId(),
            e.getCode(),
            "The commit was denied and changed nothing. " + e.getMessage());
      }
      JobLogger.logFailure(jobId, "commit", e);
      return new Event.CommitOutcomeUnknown(
          jobId, command.requestId(), String.valueOf(e.getMessage()));
    } catch (CommitRefusedException e) {
      return new Event.CommitRefused(
          jobId, command.requestId(), e.getCode(), String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      denials.removeJob(jobId);
      JobLogger.logFailure(jobId, "commit", e);
      return new Event.CommitOutcomeUnknown(
          jobId, command.requestId(), String.valueOf(e.getMessage()));
    }
  }

  Event finishJob(Command.CleanJob command) {
    String jobId = command.job().status().jobId();
    denials.removeJob(jobId);
    try {
      deleteJobFiles(command.job(), command.deleteResult());
      return new Event.CleanupFinished(jobId, true);
    } catch (RuntimeException e) {
      JobLogger.logFailure(jobId, "cleanup", e);
      return new Event.CleanupFinished(jobId, false);
    }
  }

  void deleteJobFiles(EndedJob job, boolean deleteResult) {
    String jobId = job.status().jobId();
    int objectCount =
        cleaner.cleanTables(jobId, job.targets(), job.commits())
            + cleaner.deleteDirectory(JobLayout.getLegacyCheckpointDirectory(job.rootUri(), jobId));
    for (String directory : JobLayout.listCheckpointDirectories(job.rootUri(), jobId)) {
      objectCount += cleaner.deleteDirectory(directory);
    }
    if (deleteResult) {
      objectCount += cleaner.deleteDirectory(JobLayout.getResultDirectory(job.rootUri(), jobId));
    }
    metrics.recordDeletedObjects(objectCount);
  }

  private static List<TableScan> listScans(JobPlan plan) {
    return plan.stages().stream().flatMap(stage -> streamScans(stage.root())).toList();
  }

  private static Stream<TableScan> streamScans(PlanNode node) {
    return node instanceof PlanNode.Scan scan
        ? Stream.of(scan.scan())
        : node.getInputs().stream().flatMap(StoreTasks::streamScans);
  }
}
