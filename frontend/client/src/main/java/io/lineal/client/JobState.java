package io.lineal.client;

/** The lifecycle of a job. Only SUCCEEDED means that every output is published. */
public enum JobState {
  RUNNING,
  COMMITTING,
  SUCCEEDED,
  FAILED,
  CANCELLED;

  public boolean isTerminal() {
    return this != RUNNING && this != COMMITTING;
  }
}
