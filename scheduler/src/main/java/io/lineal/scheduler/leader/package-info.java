/**
 * The leader's decisions. {@link io.lineal.scheduler.leader.Leader} routes an event to one handler,
 * which changes facts only. {@code JobReconciler} then derives from the facts what each changed job
 * needs, and {@code Dispatcher} assigns batches.
 *
 * <ul>
 *   <li>State that a new leader rebuilds: {@code JobRun}, {@code StageRun}, {@code TaskClaims},
 *       {@code SegmentLocations}. Durable state changes only through {@code Outbox}.
 *   <li>Reports: {@code BatchAcceptance}, {@code BatchFailures}, {@code Checkpoints}.
 *   <li>Workers: {@code Registrations}, {@code Membership}, {@code WorkerHealth}, {@code Drains}.
 *   <li>Lineage: {@code StageNeeds}, {@code Rollbacks}, {@code SegmentRetention}.
 *   <li>The end of a job: {@code Commits}, {@code JobLifecycle}, {@code Cleanup}.
 * </ul>
 *
 * <p>docs/scheduler.md has the rules and the numbered invariants.
 */
package io.lineal.scheduler.leader;
