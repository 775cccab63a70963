package io.lineal.core.table;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to publish a snapshot, logged before it is made. Publishing it is idempotent, and
 * only the final content of {@code key} decides the outcome (F30, F31).
 *
 * @param key the URI of the next table metadata object, or the table's URL in a REST catalog
 * @param content the exact bytes of that object, or of the REST request
 */
public record CommitIntent(TableCommit commit, String key, byte[] content) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CommitIntent intent
        && commit.equals(intent.commit)
        && key.equals(intent.key)
        && Arrays.equals(content, intent.content);
  }

  @Override
  public int hashCode() {
    return Objects.hash(commit, key, Arrays.hashCode(content));
  }

  @Override
  public String toString() {
    return "CommitIntent[commit=" + commit + ", key=" + key + "]";
  }

  /** Returns what is kept of an intent that is resolved, and so is never published again. */
  public CommitIntent removeContent() {
    return new CommitIntent(commit, key, new byte[0]);
  }
}
