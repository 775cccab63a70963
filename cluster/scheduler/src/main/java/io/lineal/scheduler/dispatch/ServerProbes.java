package io.lineal.scheduler.dispatch;

import io.lineal.core.message.BatchProgress.StoreWait;
import io.lineal.scheduler.jobs.StoreThrottling;
import io.lineal.scheduler.jobs.TaskClaims;
import io.lineal.scheduler.policy.BreakEvenRule;
import io.lineal.scheduler.workers.Execution;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one stage's alternatives away from a saturated server of the store. An object has one
 * server, so there a second execution only takes bandwidth from the first.
 *
 * <p>A worker's slow link causes the same waits, and only another worker can show the difference.
 * So a server gets one duplicate at a time, its probe. A probe that overtakes its original admits
 * all alternatives for a while, and one that is delayed too is revoked. See
 * journal/slow-servers.md.
 */
final class ServerProbes {
  enum Admission {
    ANY,
    PROBE,
    NONE
  }

  private record Probe(Execution duplicate, Execution original) {}

  private record Verdict(Admission admission, double expiryMillis) {}

  /** In reaction times. A probe needs a connection, a footer and a range for its first step. */
  private static final int MIN_TRIAL_TIME = 2;

  /** In reaction times. */
  private static final int MIN_VERDICT_LIFETIME = 4;

  /** Longer delays get longer and rarer probes, which take about this fraction of the time. */
  private static final double TRIAL_SHARE = 1 / 8.0;

  private final Map<String, Probe> probes = new LinkedHashMap<>();
  private final Map<String, Verdict> verdicts = new LinkedHashMap<>();

  /** Returns the wait that explains at least half of a delay. A silent worker's is out of date. */
  static @Nullable StoreWait findCause(Execution execution, double delayMillis) {
    StoreWait wait = execution.findStoreWait();
    return wait != null
            && execution.getWorker().isServing()
            && 2 * (wait.waitNanos() / 1e6) >= delayMillis
        ? wait
        : null;
  }

  /**
   * Returns which alternative an execution may get, given the result of {@link #findCause}. A limit
   * that only one worker has met may be its own, so it gets a probe like a slow link.
   */
  Admission getAdmission(@Nullable StoreWait cause, StoreThrottling throttling) {
    if (cause == null) {
      return Admission.ANY;
    }
    if ((cause.throttled() && throttling.affectsSeveralWorkers())
        || probes.containsKey(cause.server())) {
      return Admission.NONE;
    }
    Verdict verdict = verdicts.get(cause.server());
    return verdict == null ? Admission.PROBE : verdict.admission();
  }

  void addProbe(String server, Execution duplicate, Execution original) {
    probes.put(server, new Probe(duplicate, original));
  }

  void reviewProbes(
      TaskClaims claims, ToDoubleFunction<Execution> delays, BreakEvenRule rule, long nowMillis) {
    verdicts.values().removeIf(verdict -> verdict.expiryMillis() < (double) nowMillis);
    probes
        .entrySet()
        .removeIf(
            entry ->
                tryEndProbe(entry.getKey(), entry.getValue(), claims, delays, rule, nowMillis));
  }

  private boolean tryEndProbe(
      String server,
      Probe probe,
      TaskClaims claims,
      ToDoubleFunction<Execution> delays,
      BreakEvenRule rule,
      long nowMillis) {
    Execution duplicate = probe.duplicate();
    Execution original = probe.original();
    double delayMillis = delays.applyAsDouble(duplicate);
    double originalDelayMillis = delays.applyAsDouble(original);
    double minLifetimeMillis = (double) (MIN_VERDICT_LIFETIME * rule.reactionMillis());
    boolean isMostlyDelayed = 2 * delayMillis > (double) duplicate.getAgeMillis(nowMillis);
    if (original.isCancelled()
        || (duplicate.getStepCount() > original.getStepCount() && !isMostlyDelayed)) {
      verdicts.put(server, new Verdict(Admission.ANY, (double) nowMillis + minLifetimeMillis));
      return true;
    }
    var executions = claims.getExecutions(duplicate.getBatch().tasks());
    if (!executions.contains(duplicate)
        || !executions.contains(original)
        || !duplicate.getWorker().isServing()
        || !original.getWorker().isServing()) {
      return true;
    }
    double trialMillis =
        Math.max(
            (double) (MIN_TRIAL_TIME * rule.reactionMillis()), TRIAL_SHARE * originalDelayMillis);
    if (delayMillis < trialMillis || !isMostlyDelayed) {
      return false;
    }
    StoreWait cause = findCause(duplicate, delayMillis);
    if (cause != null && cause.server().equals(server)) {
      // The original has the smaller remainder, unless the duplicate has overtaken it.
      claims.revokeExecution(
          duplicate.getStepCount() > 2 * original.getStepCount() ? original : duplicate);
      double lifetimeMillis = Math.max(minLifetimeMillis, originalDelayMillis);
      verdicts.put(server, new Verdict(Admission.NONE, (double) nowMillis + lifetimeMillis));
    }
    return true;
  }
}
