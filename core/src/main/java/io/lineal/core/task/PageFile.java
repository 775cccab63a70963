package io.lineal.core.task;

import io.lineal.core.column.Page;

/** A temporary file of pages on the worker's disk. Not thread-safe. */
public interface PageFile {
  int getPageCount();

  void appendPage(Page page);

  Page readPage(int pageIndex);

  void delete();
}
