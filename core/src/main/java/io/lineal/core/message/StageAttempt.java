package io.lineal.core.message;

/** One attempt of one stage of a job. Attempts start at 1, and each rollback adds 1. */
public record StageAttempt(String jobId, int stageId, int attempt) {}
