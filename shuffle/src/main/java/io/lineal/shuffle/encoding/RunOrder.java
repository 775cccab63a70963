package io.lineal.shuffle.encoding;

/**
 * The sorted order of the rows of one run, and its division into pages.
 *
 * @param positions the sorted position of each row, by arrival order
 * @param pageStarts the position of each page's first row, followed by the row count
 * @param scratch one long per row, which each column overwrites in turn
 */
public record RunOrder(int[] positions, int[] pageStarts, long[] scratch) {
  public int getPageCount() {
    return pageStarts.length - 1;
  }

  public int getRowCount() {
    return pageStarts[getPageCount()];
  }
}
