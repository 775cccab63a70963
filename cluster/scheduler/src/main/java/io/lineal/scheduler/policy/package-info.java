/**
 * Estimates and decisions as functions of numbers and of durable state. Nothing here issues a
 * command.
 */
package io.lineal.scheduler.policy;
