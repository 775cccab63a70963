package io.lineal.testing.faults.cluster;

import java.io.IOException;
import java.nio.file.Path;

/** Copies and restores the job logs of a cluster or of standalone runs. */
public interface LogFaults {
  /** Copies the logs into the new directory {@code backup}. */
  void copyLog(Path backup) throws IOException, InterruptedException;

  /** Puts the copy in place of the logs, which have advanced since. */
  void restoreLog(Path backup) throws IOException, InterruptedException;

  /** Lets a process take over the copy at its new path, and end and clean its jobs. */
  void runCopy(Path backup) throws IOException, InterruptedException;
}
