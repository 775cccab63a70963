package io.lineal.connect.execution;

import io.lineal.client.SubmissionKeys;
import io.lineal.connect.session.Session;
import io.lineal.core.Digests;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The submission key of an operation is {@code PREFIX/SESSION/OPERATION/#TAG#TAG}. It makes a
 * resent request attach to its job, and lets any leader find the jobs that a client interrupts.
 */
final class OperationKeys {
  private static final String COMMAND_SUFFIX = "/command";
  private static final String CHUNKED_SUFFIX = "/chunked";
  private static final int MAX_TAG_COUNT = 50;
  private static final Pattern OPERATION_ID = Pattern.compile("[\\w-]{1,64}");

  private OperationKeys() {}

  static String formatKey(Session session, String operationId, List<String> tags) {
    if (!OPERATION_ID.matcher(operationId).matches() || tags.size() > MAX_TAG_COUNT) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "An operation needs a UUID and at most %d tags; got '%s' and %d"
              .formatted(MAX_TAG_COUNT, operationId, tags.size()));
    }
    return formatPrefix(session)
        + operationId
        + "/"
        + tags.stream().map(OperationKeys::formatTag).sorted().collect(Collectors.joining());
  }

  /** A command's result goes to the client as one local relation, also after a failover. */
  static String markCommand(String key) {
    return key + COMMAND_SUFFIX;
  }

  /** Returns the key of the job that fills a cache entry, for all operations that wait for it. */
  static String formatCacheKey(Session session, String entryId) {
    return formatKey(session, "cache-" + entryId, List.of());
  }

  /** Only its first request says that a client accepts a batch in several responses. */
  static String markChunked(String key) {
    return key + CHUNKED_SUFFIX;
  }

  static boolean isChunked(String key) {
    return key.endsWith(CHUNKED_SUFFIX);
  }

  static boolean isCommand(String key) {
    return key.endsWith(COMMAND_SUFFIX);
  }

  static String formatPrefix(Session session) {
    return SubmissionKeys.formatSessionKey(session.serverId() + "/");
  }

  static String getOperationId(String key) {
    return key.split("/", -1)[2];
  }

  static boolean hasTag(String key, String tag) {
    return key.contains(formatTag(tag));
  }

  private static String formatTag(String tag) {
    return "#" + Digests.computeDigest(tag).substring(0, 16);
  }
}
