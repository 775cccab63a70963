/** Assigns pending tasks, and duplicates of delayed batches, to workers. */
package io.lineal.scheduler.dispatch;
