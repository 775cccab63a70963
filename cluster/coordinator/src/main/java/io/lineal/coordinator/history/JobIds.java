package io.lineal.coordinator.history;

import io.lineal.core.table.JobLayout;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Job ids sort by submit time, and their random part makes them unique across clusters (F29). */
public final class JobIds {
  private static final Pattern JOB_ID = Pattern.compile(JobLayout.GENERATED_JOB_ID);
  private static final SecureRandom RANDOM = new SecureRandom();

  private JobIds() {}

  public static String generateJobId(Instant submitTime) {
    return JobLayout.formatJobIdPrefix(submitTime)
        + HexFormat.of().toHexDigits(RANDOM.nextLong(), 10);
  }

  static boolean isJobId(String text) {
    return JOB_ID.matcher(text).matches();
  }
}
