package io.lineal.planner.session;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a script uses the session's cache.
 *
 * @param missing a cached relation that the script reads, that is not stored yet, and that reads no
 *     other such relation
 * @param names the targets of the script's CACHE, UNCACHE and REFRESH statements
 * @param resultSources what the script's result derives from, in the form of {@link Missing}
 */
public record CacheUsage(@Nullable Missing missing, List<Name> names, Set<String> resultSources) {
  public static final String VIEW_PREFIX = "view:";
  public static final String TABLE_PREFIX = "table:";

  /** A source is a location, or a name after {@link #VIEW_PREFIX} or {@link #TABLE_PREFIX}. */
  public record Missing(String key, CacheState.Layout layout, Set<String> sources) {}

  /** {@code name} is resolved and in lower case, and {@code key} is that of its cache entry. */
  public record Name(String name, boolean isTemporaryView, String key) {}
}
