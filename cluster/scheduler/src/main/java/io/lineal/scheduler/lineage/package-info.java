/**
 * Derives from a job's stage graph what runs, what rolls back and what commits, up to the job's
 * end.
 */
package io.lineal.scheduler.lineage;
