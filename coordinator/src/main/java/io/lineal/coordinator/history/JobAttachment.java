package io.lineal.coordinator.history;

import io.lineal.core.Serialization;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * What the coordinator keeps with a job in the log and in history.
 *
 * @param requestDigest detects the reuse of a submission key for another request
 * @param stagePlans the text of each stage's plan, in stage order
 */
public record JobAttachment(String requestDigest, List<String> stagePlans) {
  public static JobAttachment decodeText(String text) {
    try {
      return Serialization.JSON.readValue(text, JobAttachment.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String encodeText() {
    try {
      return Serialization.JSON.writeValueAsString(this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
