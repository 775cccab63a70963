package io.lineal.planner.logical;

import java.math.BigInteger;
import java.security.SecureRandom;
import java.util.function.Supplier;

/**
 * The random key of a job's digests. A revision reuses it, because it may keep stages that have it.
 */
public record DigestKey(String digits) {
  private static final ScopedValue<DigestKey> CURRENT = ScopedValue.newInstance();

  public static DigestKey generateKey() {
    return new DigestKey(new BigInteger(128, new SecureRandom()).toString(16));
  }

  public <T> T runPlanning(Supplier<T> planning) {
    return ScopedValue.where(CURRENT, this).call(planning::get);
  }

  static DigestKey getCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : generateKey();
  }
}
