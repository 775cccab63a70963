package io.lineal.client;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.settings.JobSettings;
import org.jspecify.annotations.Nullable;

/**
 * A group of jobs that shares the slots with other groups. A job is logged with the definition of
 * its pool, so a leader with another configuration schedules it alike.
 *
 * @param weight the pools that have jobs get slots in proportion to it
 * @param minShare the fraction of the slots that the pool gets whatever the weights
 * @param timeoutSeconds the time after its submit at which a job fails, or null for no limit
 */
public record Pool(String name, double weight, double minShare, @Nullable Double timeoutSeconds) {
  public static final Pool DEFAULT = new Pool(JobSettings.POOL.defaultValue(), 1, 0, null);

  public Pool {
    checkValue(name, JobSettings.isIdentifier(name), "its name", JobSettings.IDENTIFIER_RULE);
    checkValue(name, weight >= 0.001 && weight <= 1000, "weight " + weight, "0.001 to 1000");
    checkValue(name, minShare >= 0 && minShare <= 1, "min-share " + minShare, "0% to 100%");
    checkValue(name, timeoutSeconds == null || timeoutSeconds > 0, "its timeout", "more than 0");
  }

  private static void checkValue(String name, boolean isValid, String actual, String expected) {
    if (!isValid) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "In pool '%s', %s is invalid; expected %s".formatted(name, actual, expected));
    }
  }
}
