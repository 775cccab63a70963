package io.lineal.execution.join;

import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.PeekingSource;
import io.lineal.execution.runtime.SpillFile;
import io.lineal.execution.runtime.SpillPartitioner;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins two page sources within a memory reservation.
 *
 * <p>If the build side does not fit, both sides are divided into spill partitions, which are joined
 * in the same way. A partition that hashing does not shrink, because of a frequent key or the
 * absence of keys, is joined in passes: each loads a part of the build rows and reads all probe
 * rows.
 */
final class SpillingJoin {
  private final BatchResources resources;
  private final JoinLayout layout;
  private final TableProber prober;
  private final MemoryReservation reservation;
  private final @Nullable RankedProbeJoin rankedProbeJoin;
  private @Nullable NearestPassMerger passMerger;
  private JoinTable table;

  SpillingJoin(BatchResources resources, JoinLayout layout) {
    this.resources = resources;
    this.layout = layout;
    prober = new TableProber(resources, layout);
    reservation = resources.createReservation();
    rankedProbeJoin = layout.ranksProbeRows ? new RankedProbeJoin(resources, layout, prober) : null;
    table = new JoinTable(layout);
  }

  /** Opens the probe side only if the result depends on it. */
  PageSource joinSources(PageSource build, Supplier<PageSource> openProbe) {
    return joinSources(new PeekingSource(build), openProbe, 0);
  }

  PageSource joinTable(JoinTable buildTable, Supplier<PageSource> openProbe) {
    if (buildTable.getRowCount() == 0 && !layout.emitsUnmatchedProbeRows()) {
      return PageSource.EMPTY;
    }
    return rankedProbeJoin != null
        ? rankedProbeJoin.joinTable(buildTable, openProbe.get())
        : prober.joinPages(new TableProber.Pass(buildTable, null, null), openProbe.get());
  }

  /**
   * Joins without partitioning.
   *
   * @param openProbe opens the probe rows if all build rows fit in memory
   * @param reopenProbe otherwise opens them for each pass, with the same pages
   */
  PageSource joinInPasses(
      PeekingSource build, Supplier<PageSource> openProbe, Supplier<PageSource> reopenProbe) {
    if (table.loadRows(build, reservation)) {
      return joinTable(table, openProbe).runAtEnd(this::releaseTable);
    }
    if (!layout.ranksBuildRows) {
      return PageSource.concatenate(new PassSequence(prober, build, reopenProbe)::openNextPass);
    }
    if (passMerger == null) {
      passMerger = new NearestPassMerger(resources, layout);
    }
    PassSequence passes =
        new PassSequence(
            passMerger.getProber(), build, () -> NearestPassMerger.numberRows(reopenProbe.get()));
    return passMerger.mergePasses(PageSource.concatenate(passes::openNextPass));
  }

  private PageSource joinSources(PeekingSource build, Supplier<PageSource> openProbe, int level) {
    if (table.loadRows(build, reservation)) {
      return joinTable(table, openProbe).runAtEnd(this::releaseTable);
    }
    SpillPartitioner partitioner =
        createPartitioner(layout.buildTypes, layout.buildKeyColumns, level);
    table.readRows().forEachPage(partitioner::addPage);
    releaseTable();
    build.forEachPage(partitioner::addPage);
    List<SpillFile> buildFiles = partitioner.finish();
    partitioner = createPartitioner(layout.probeTypes, layout.probeKeyColumns, level);
    openProbe.get().forEachPage(partitioner::addPage);
    List<SpillFile> probeFiles = partitioner.finish();
    long buildRowCount = buildFiles.stream().mapToLong(SpillFile::getRowCount).sum();
    return PageSource.concatenate(
        buildFiles.size(),
        i -> joinPartition(buildFiles.get(i), probeFiles.get(i), buildRowCount, level + 1));
  }

  private SpillPartitioner createPartitioner(
      List<DataType> types, List<Integer> keyColumns, int level) {
    return new SpillPartitioner(
        resources, types, keyColumns.subList(0, layout.partitionKeyCount), level);
  }

  private PageSource joinPartition(
      SpillFile build, SpillFile probe, long parentRowCount, int level) {
    PeekingSource buildPages = new PeekingSource(build.consumePages());
    PageSource result;
    if (probe.getRowCount() == 0 && !layout.emitsUnmatchedBuildRows()) {
      result = PageSource.EMPTY;
    } else if (build.getRowCount() > parentRowCount / 2 || level == SpillPartitioner.MAX_LEVEL) {
      result = joinInPasses(buildPages, probe::readPages, probe::readPages);
    } else {
      result = joinSources(buildPages, probe::consumePages, level);
    }
    return result.runAtEnd(build::delete).runAtEnd(probe::delete);
  }

  private void releaseTable() {
    table.releaseRows();
    if (!reservation.tryRetain(table.getIndexBytes())) {
      table = new JoinTable(layout);
    }
  }

  /** The passes of a block nested loop join, whose first part is already in the table. */
  private final class PassSequence {
    private final PeekingSource buildPages;
    private final TableProber passProber;
    private final Supplier<PageSource> openProbe;
    private boolean isFirstPass = true;
    private @Nullable SpillFile marks;
    private boolean isFinished;

    PassSequence(TableProber passProber, PeekingSource buildPages, Supplier<PageSource> openProbe) {
      this.passProber = passProber;
      this.buildPages = buildPages;
      this.openProbe = openProbe;
    }

    @Nullable PageSource openNextPass() {
      if (isFinished) {
        return null;
      }
      isFinished = !isFirstPass && table.loadRows(buildPages, reservation);
      isFirstPass = false;
      if (layout.ranksProbeRows) {
        // The result of each build row is independent of the other build rows.
        return joinTable(table, openProbe).runAtEnd(SpillingJoin.this::releaseTable);
      }
      SpillFile savedMarks = marks;
      marks = isFinished ? null : resources.createSpillFile();
      TableProber.Pass pass =
          new TableProber.Pass(table, savedMarks == null ? null : savedMarks.readPages(), marks);
      PageSource output =
          passProber.joinPages(pass, openProbe.get()).runAtEnd(SpillingJoin.this::releaseTable);
      return savedMarks == null ? output : output.runAtEnd(savedMarks::delete);
    }
  }
}
