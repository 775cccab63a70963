/** Pure state machine: attempts, lineage, rollback, commit decisions. */
package io.lineal.scheduler;
