package io.lineal.execution.runtime;

import io.lineal.core.column.Page;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A page source with one page of lookahead. Unlike other sources, it can be read past its end. */
public final class PeekingSource implements PageSource {
  private PageSource source;
  private @Nullable Page peeked;

  public PeekingSource(PageSource source) {
    this.source = source;
  }

  public boolean hasNextPage() {
    if (peeked == null) {
      peeked = source.nextPage();
      if (peeked == null) {
        source = EMPTY;
      }
    }
    return peeked != null;
  }

  /** Returns the page whose presence {@link #hasNextPage} reported. */
  public Page takePage() {
    return Objects.requireNonNull(nextPage());
  }

  @Override
  public @Nullable Page nextPage() {
    Page page = hasNextPage() ? peeked : null;
    peeked = null;
    return page;
  }
}
