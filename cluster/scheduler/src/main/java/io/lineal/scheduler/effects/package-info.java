/** The only ways in which the leader acts: log records, commands that wait for them, and timers. */
package io.lineal.scheduler.effects;
