package io.lineal.scheduler.jobs;

/**
 * What this leader knows about the volumes of one job. A worker that lacks a volume cannot tell an
 * outage from its own misconfiguration, so the leader checks the volume itself before it blames the
 * workers.
 */
public final class VolumeStatus {
  private boolean isConfirmed;
  private boolean isRecheckPending;
  private boolean isRecheckUsed;

  /** Returns whether the leader's last check has found the volumes, so table stages may run. */
  public boolean isConfirmed() {
    return isConfirmed && !isRecheckPending;
  }

  public void markConfirmed() {
    isConfirmed = true;
    isRecheckPending = false;
  }

  /**
   * Suspends the table stages until the leader has found the volumes again. Returns false if its
   * last such check found them at once, so that the workers are at fault.
   */
  public boolean tryRequestRecheck() {
    if (isRecheckUsed && !isRecheckPending) {
      return false;
    }
    isRecheckUsed = true;
    isRecheckPending = true;
    return true;
  }

  /** Called when a worker has written to a table, or the leader could not reach one. */
  public void allowRecheck() {
    isRecheckUsed = false;
  }
}
