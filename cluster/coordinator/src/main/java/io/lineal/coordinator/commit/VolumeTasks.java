package io.lineal.coordinator.commit;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.log.OriginalState;
import io.lineal.coordinator.term.JobLogger;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.storage.Store;
import io.lineal.storage.file.VolumeGuard;

/** Answers whether this leader has the volumes of a job. */
final class VolumeTasks {
  private final VolumeGuard volumes;
  private final OriginalState originalState;
  private final CommitTimeouts timeouts;

  VolumeTasks(Store store, String stateUri, CommitTimeouts timeouts, CoordinatorClock clock) {
    this.volumes = new VolumeGuard(store);
    this.originalState = new OriginalState(store, stateUri, clock);
    this.timeouts = timeouts;
  }

  /** An unmounted volume is an outage. A deleted one is so only until the timeout. */
  Event checkVolumes(Command.CheckVolumes command) {
    String jobId = command.job().jobId();
    try {
      // A copy would not delete its files, and the original may have cleaned the job already.
      originalState.checkInactive(command.job().attachment(), command.job().rootUri());
      command.job().plan().volumes().forEach(volumes::completeVolume);
      command.job().plan().volumes().forEach(volumes::checkPresent);
      timeouts.removeJob(jobId);
      return new Event.VolumesChecked(jobId, command.requestId());
    } catch (LinealException e) {
      boolean isRetried =
          e.getCode() == ErrorCode.TABLE_NOT_FOUND && !timeouts.recordFailure(jobId, e.getCode());
      return new Event.PrepareFailed(
          jobId,
          command.requestId(),
          isRetried ? ErrorCode.STORE_UNAVAILABLE : e.getCode(),
          String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      JobLogger.logFailure(jobId, "volume check", e);
      return new Event.PrepareFailed(jobId, command.requestId(), ErrorCode.INTERNAL, e.toString());
    }
  }
}
