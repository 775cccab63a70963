package io.lineal.coordinator.leader;

import io.lineal.coordinator.history.JobAttachment;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.storage.ExpectedMount;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.List;

/** Writes the files by which workers recognize the file systems of a job's tables. */
final class MountProbes {
  private final Store store;
  private final OriginalState originalState;

  MountProbes(LeaderContext context) {
    this.store = context.store();
    this.originalState = new OriginalState(store, context.layout().rootUri());
  }

  Event writeProbes(Command.WriteMountProbes command) {
    JobSubmission job = command.job();
    try {
      // A copy would not delete its probes, and the original may have cleaned the job already.
      originalState.checkInactive(job.attachment(), job.rootUri());
      checkMounts(job.attachment());
      for (TableTarget target : job.listTargets()) {
        String probeUri = JobLayout.getMountProbeUri(target, job.jobId());
        if (probeUri.startsWith(Uris.FILE_PREFIX) && store.findObject(probeUri) == null) {
          store.putObject(probeUri, List.of());
        }
      }
      return new Event.MountProbesWritten(job.jobId(), command.requestId());
    } catch (LinealException e) {
      return new Event.PrepareFailed(
          job.jobId(), command.requestId(), e.getCode(), String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      JobLogger.logFailure(job.jobId(), "mount probe", e);
      return new Event.PrepareFailed(
          job.jobId(), command.requestId(), ErrorCode.INTERNAL, e.toString());
    }
  }

  static void checkMounts(String attachment) {
    for (ExpectedMount mount : JobAttachment.decodeText(attachment).mounts()) {
      if (mount.isMissing()) {
        throw new LinealException(
            ErrorCode.STORE_UNAVAILABLE,
            "The leader lacks the mount that %s had at the job's submit".formatted(mount.path()));
      }
    }
  }
}
