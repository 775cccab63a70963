package io.lineal.execution.lookup;

import io.lineal.core.Digests;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.task.HashSum;
import io.lineal.execution.key.Hashes;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.PrunedExpressions;
import io.lineal.execution.sort.ExternalSorter;
import io.lineal.functions.expression.PageProjector;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;

/** Evaluates a {@link PlanNode.DuplicateCheck}. It hashes only the rows that are in a pair. */
public final class DuplicateCheckOperator implements Operator {
  private final BatchResources resources;
  private final Operator input;
  private final Operator pairs;
  private final ExternalSorter pairSorter;
  private final PrunedExpressions digest;
  private final PageProjector projector;
  private final PairComparison comparison;

  /** Tells the pairs of two checks in one stage apart, whose row ids can be equal. */
  private final long checkKey;

  private final MessageDigest sha256 = Digests.createDigest();
  private final int[] rows = new int[Page.TARGET_ROW_COUNT];
  private final long[] duplicateIds = new long[Page.TARGET_ROW_COUNT];

  public DuplicateCheckOperator(
      BatchResources resources, Operator input, Operator pairs, PlanNode.DuplicateCheck node) {
    this.resources = resources;
    this.input = input;
    this.pairs = pairs;
    pairSorter =
        new ExternalSorter(
            resources, node.pairs().outputTypes(), List.of(new SortKey(0, false, true)));
    digest = PrunedExpressions.pruneColumns(node.digest());
    projector = resources.compileProjection(digest.expressions());
    checkKey = List.of(node.pairs(), node.digest()).toString().hashCode();
    comparison = new PairComparison(resources.getTaskCount());
    resources.addDuplicateSamples(comparison::listSamples);
  }

  @Override
  public PageSource openTask(int taskIndex) {
    RowIdCursor cursor = new RowIdCursor(pairSorter.sortPages(pairs.openTask(taskIndex)), 0);
    return input
        .openTask(taskIndex)
        .transformPages(page -> checkPage(page, cursor))
        .runAtEnd(cursor::checkEnded);
  }

  private Page checkPage(Page page, RowIdCursor cursor) {
    long[] rowIds = RowIdCursor.getRowIds(page, page.columns().length - 1);
    int count = 0;
    for (int row = 0; row < page.rowCount(); row++) {
      // A survivor is in one pair for each of its duplicates.
      for (; rowIds[row] == cursor.getRowId(); cursor.advanceRow(null)) {
        if (count == rows.length) {
          addHashes(page, rowIds, count);
          count = 0;
        }
        rows[count] = row;
        duplicateIds[count++] = cursor.getLong(1);
      }
    }
    if (count > 0) {
      addHashes(page, rowIds, count);
    }
    return page;
  }

  /** The digest is linear, so without SHA-256 two pairs that swap their values would cancel. */
  private void addHashes(Page page, long[] rowIds, int count) {
    Page digests =
        projector.projectPage(
            ColumnViews.selectRows(page.selectColumns(digest.columns()), rows, count));
    long[][] words = new long[digests.columns().length][];
    Arrays.setAll(words, column -> RowIdCursor.getRowIds(digests, column));
    ByteBuffer message = ByteBuffer.allocate(Long.BYTES * (1 + words.length));
    for (int i = 0; i < count; i++) {
      message.clear().putLong(duplicateIds[i]);
      for (long[] column : words) {
        message.putLong(column[i]);
      }
      ByteBuffer bytes = ByteBuffer.wrap(sha256.digest(message.array()));
      HashSum hash = new HashSum(bytes.getLong(), bytes.getLong());
      comparison.addRow(Hashes.mix(duplicateIds[i]) + checkKey, hash.first());
      resources.addToDuplicateSum(rowIds[rows[i]] == duplicateIds[i] ? hash : hash.negate());
    }
  }
}
