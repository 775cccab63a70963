/**
 * The copies of segments. {@code ReplicaMap} records them, and {@code ReplicaReconciler} alone
 * creates and frees them.
 */
package io.lineal.scheduler.replicas;
