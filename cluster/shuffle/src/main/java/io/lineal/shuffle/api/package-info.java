/**
 * The exchange: all that a worker knows about moving rows between stages. {@link Exchange} belongs
 * to a worker, {@link JobExchange} to a job, and {@link StageExchange} to the output of one stage
 * attempt, which batches write through an {@link ExchangeSink} and read through an {@link
 * ExchangeSource}.
 */
package io.lineal.shuffle.api;
