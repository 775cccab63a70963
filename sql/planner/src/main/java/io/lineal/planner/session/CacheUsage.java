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
  public static final String READER_PREFIX = "reader:";
  public static final String DRAW_INPUT_PREFIX = "draw-input:";

  /**
   * A source is a location, a name after {@link #VIEW_PREFIX} or {@link #TABLE_PREFIX}, or the key
   * of a DataFrame reader after {@link #READER_PREFIX}.
   */
  public record Missing(String key, CacheState.Layout layout, Set<String> sources) {
    /**
     * Returns whether a seeded draw needs the rows, for which the session may have no entry yet.
     */
    public boolean isDrawInput() {
      return key.startsWith(DRAW_INPUT_PREFIX);
    }
  }

  /** {@code name} is resolved and in lower case, and {@code key} is that of its cache entry. */
  public record Name(String name, boolean isTemporaryView, String key) {}
}
