package io.lineal.execution.streaming;

import io.lineal.core.column.Page;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.SpillFile;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The pages of one task, for several readers. Those beyond its reservation go to a spill file. */
public final class TaskBuffer {
  private final BatchResources resources;
  private final MemoryReservation reservation;
  private final List<Page> residentPages = new ArrayList<>();
  private long residentBytes;
  private @Nullable SpillFile file;

  public TaskBuffer(BatchResources resources) {
    this.resources = resources;
    reservation = resources.createReservation();
  }

  public void storePages(PageSource pages) {
    releasePages();
    pages.forEachPage(this::addPage);
  }

  public PageSource readPages() {
    return PageSource.slice(residentPages.size(), 1, (index, _) -> residentPages.get(index))
        .appendSource(() -> file == null ? PageSource.EMPTY : file.readPages());
  }

  public void releasePages() {
    residentPages.clear();
    residentBytes = 0;
    reservation.release();
    if (file != null) {
      file.delete();
      file = null;
    }
  }

  private void addPage(Page page) {
    long byteCount = residentBytes + page.getRetainedBytes();
    // An undivided input has up to half of the budget, and gains marks and hashes on its way here.
    if (byteCount <= resources.getMemoryLimitBytes() / 8 * 5 && reservation.tryResize(byteCount)) {
      residentBytes = byteCount;
      residentPages.add(page);
      return;
    }
    if (file == null) {
      file = resources.createSpillFile();
    }
    file.appendPage(page);
  }
}
