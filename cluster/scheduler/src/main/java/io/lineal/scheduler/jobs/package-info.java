/**
 * What the leader knows about running jobs and stage attempts beyond the log. A new leader rebuilds
 * it.
 */
package io.lineal.scheduler.jobs;
