package io.lineal.execution.runtime;

import io.lineal.core.column.Page;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of non-empty pages, which the reader may retain except for their transient columns.
 */
public interface PageSource {
  PageSource EMPTY = () -> null;

  /** Returns the next page, or null at the end. It is not called again after it returns null. */
  @Nullable Page nextPage();

  /** Returns one page, or none for null. */
  static PageSource of(@Nullable Page page) {
    return page == null ? EMPTY : slice(1, 1, (_, _) -> page);
  }

  /** Returns the pages of each source that {@code openNext} supplies, until it returns null. */
  static PageSource concatenate(Supplier<@Nullable PageSource> openNext) {
    return new PageSource() {
      private @Nullable PageSource current = EMPTY;

      @Override
      public @Nullable Page nextPage() {
        for (; current != null; current = openNext.get()) {
          Page page = current.nextPage();
          if (page != null) {
            return page;
          }
        }
        return null;
      }
    };
  }

  /** Returns the pages of the sources 0 to {@code count - 1}, each opened when it is reached. */
  static PageSource concatenate(int count, IntFunction<PageSource> openSource) {
    int[] nextIndex = {0};
    return concatenate(() -> nextIndex[0] == count ? null : openSource.apply(nextIndex[0]++));
  }

  /** Returns the rows 0 to {@code rowCount - 1}, as pages that {@code slicer} creates on demand. */
  static PageSource slice(int rowCount, int pageRowCount, Slicer slicer) {
    return slice(rowCount, _ -> pageRowCount, slicer);
  }

  /** {@code countPageRows} maps a page's first row to its largest row count. */
  static PageSource slice(int rowCount, IntUnaryOperator countPageRows, Slicer slicer) {
    return new PageSource() {
      private int nextRow;

      @Override
      public @Nullable Page nextPage() {
        if (nextRow == rowCount) {
          return null;
        }
        int count = Math.min(countPageRows.applyAsInt(nextRow), rowCount - nextRow);
        nextRow += count;
        return slicer.createPage(nextRow - count, count);
      }
    };
  }

  /** Returns the result of {@code transform} for each page, without the null results. */
  default PageSource transformPages(Function<Page, @Nullable Page> transform) {
    return () -> {
      for (Page page = nextPage(); page != null; page = nextPage()) {
        Page result = transform.apply(page);
        if (result != null) {
          return result;
        }
      }
      return null;
    };
  }

  /** Returns the pages of the source that {@code expand} creates for each page. */
  default PageSource expandPages(Function<Page, PageSource> expand) {
    return concatenate(
        () -> {
          Page page = nextPage();
          return page == null ? null : expand.apply(page);
        });
  }

  /** Returns the same pages, followed by those of a source that is opened after them. */
  default PageSource appendSource(Supplier<PageSource> openNext) {
    return concatenate(2, index -> index == 0 ? this : openNext.get());
  }

  /**
   * Returns the same pages, and runs {@code action} after the last one. It then drops this source,
   * so that memory which the action releases is no longer reachable.
   */
  default PageSource runAtEnd(Runnable action) {
    PeekingSource pages = new PeekingSource(this);
    return () -> {
      Page page = pages.nextPage();
      if (page == null) {
        action.run();
      }
      return page;
    };
  }

  default void forEachPage(Consumer<Page> action) {
    for (Page page = nextPage(); page != null; page = nextPage()) {
      action.accept(page);
    }
  }

  /** Creates the page of the rows {@code start .. start + count)}. */
  interface Slicer {
    Page createPage(int start, int count);
  }
}
