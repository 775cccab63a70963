package io.lineal.shuffle;

/** The same cases with the prefetched pages in a file. */
class DiskPrefetchTest extends PartitionPrefetchTest {
  @Override
  boolean mayRetainPages() {
    return false;
  }
}
