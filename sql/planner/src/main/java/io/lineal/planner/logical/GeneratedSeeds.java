package io.lineal.planner.logical;

import io.lineal.core.expression.CallId;
import io.lineal.core.expression.Expression.Call;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The seeds that a client has inserted into calls whose user gave none. Such a call must repeat its
 * values in each job, but it need not equal another call with its seed.
 */
public final class GeneratedSeeds {
  private final Set<Long> seeds = new HashSet<>();
  private final Map<CallId, Long> alternativesByCall = new HashMap<>();

  /** {@code alternative} is a seed that no other call has, and that is equal in each job. */
  public void addCall(Call call, long alternative) {
    seeds.add(SeededCalls.getSeed(call));
    seeds.add(alternative);
    alternativesByCall.put(Objects.requireNonNull(call.callId()), alternative);
  }

  public boolean isGenerated(long seed) {
    return seeds.contains(seed);
  }

  /** Returns null for a seed of the user, and after the first time. */
  public @Nullable Long takeAlternative(Call call) {
    return alternativesByCall.remove(call.callId());
  }
}
