/** What a running job's status says about its progress. No decision depends on it. */
package io.lineal.scheduler.progress;
