package io.lineal.execution.subpartition;

import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.SpillFile;
import io.lineal.execution.runtime.SpillPartitioner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the shuffle inputs of a task that exceed half of the budget by the hash of their {@link
 * SubpartitionKeys}, and runs an operator tree once per subpartition. Rows are then spilled once,
 * instead of by each operator. The output has the same rows as without the division.
 */
public final class SubpartitionOperator implements Operator {
  private static final int MAX_DEPTH = 3;

  /** One shuffle read of the tree. */
  private static final class Leaf {
    final Operator input;
    final List<DataType> types;
    final List<Integer> keyColumns;

    /** The rows of the running subpartition. */
    PageSource pages = PageSource.EMPTY;

    Leaf(Operator input, List<DataType> types, List<Integer> keyColumns) {
      this.input = input;
      this.types = types;
      this.keyColumns = keyColumns;
    }
  }

  /** The size is stored, because a page grows when its strings are formatted or hashed. */
  private record ResidentPage(Page page, long byteCount) {}

  /** The rows of one leaf in a task or subpartition. Reading a page releases its memory. */
  private final class Rows implements PageSource {
    final Deque<ResidentPage> residentPages = new ArrayDeque<>();
    PageSource otherPages = EMPTY;
    @Nullable SpillFile file;
    long rowCount;

    @Override
    public @Nullable Page nextPage() {
      ResidentPage resident = residentPages.poll();
      if (resident == null) {
        return otherPages.nextPage();
      }
      addResidentBytes(-resident.byteCount());
      return resident.page();
    }

    void addPage(Page page) {
      ResidentPage resident = new ResidentPage(page, page.getRetainedBytes());
      residentPages.add(resident);
      rowCount += page.rowCount();
      addResidentBytes(resident.byteCount());
    }

    /** Operators can leave rows unread, as a join does if its other input is empty. */
    void releasePages() {
      while (!residentPages.isEmpty()) {
        nextPage();
      }
      if (file != null) {
        file.delete();
      }
    }
  }

  private final BatchResources resources;
  private final Map<PlanNode.ShuffleRead, List<Integer>> keyColumnsByRead;
  private final MemoryReservation reservation;
  private final List<Leaf> leaves = new ArrayList<>();
  private final Operator tree;
  private final BooleanSupplier isRepeatable;
  private long residentBytes;

  /** Creates the leaf of the tree for a shuffle read. */
  public interface LeafFactory {
    Operator createLeaf(PlanNode.ShuffleRead read, Operator input);
  }

  /**
   * @param isRepeatable whether a run of the tree takes time in proportion to its shuffle inputs;
   *     called only for large tasks
   */
  public SubpartitionOperator(
      BatchResources resources,
      Map<PlanNode.ShuffleRead, List<Integer>> keyColumnsByRead,
      Function<LeafFactory, Operator> createTree,
      BooleanSupplier isRepeatable) {
    this.resources = resources;
    this.keyColumnsByRead = keyColumnsByRead;
    this.isRepeatable = isRepeatable;
    reservation = resources.createReservation();
    tree = createTree.apply(this::addLeaf);
  }

  private Operator addLeaf(PlanNode.ShuffleRead read, Operator input) {
    Leaf leaf =
        new Leaf(input, read.outputTypes(), Objects.requireNonNull(keyColumnsByRead.get(read)));
    leaves.add(leaf);
    return _ -> leaf.pages;
  }

  @Override
  public PageSource openTask(int taskIndex) {
    residentBytes = 0;
    List<Rows> inputs = new ArrayList<>(leaves.size());
    for (Leaf leaf : leaves) {
      Rows rows = new Rows();
      rows.otherPages = leaf.input.openTask(taskIndex);
      inputs.add(rows);
    }
    for (Rows rows : inputs) {
      PageSource pages = rows.otherPages;
      for (Page page = pages.nextPage(); page != null; page = pages.nextPage()) {
        boolean hasRoom = tryReservePage(page);
        rows.addPage(page);
        if (!hasRoom) {
          long maxRowCount = Math.max(countRows(inputs) / 2, Page.TARGET_ROW_COUNT);
          return isRepeatable.getAsBoolean()
              ? runSubpartitions(taskIndex, inputs, maxRowCount, 0)
              : runTree(taskIndex, inputs);
        }
      }
      rows.otherPages = PageSource.EMPTY;
    }
    return runTree(taskIndex, inputs);
  }

  /** Subpartitions of more than {@code maxRowCount} rows are divided again. */
  private PageSource runSubpartitions(
      int taskIndex, List<Rows> inputs, long maxRowCount, int depth) {
    List<List<Rows>> dividedInputs = new ArrayList<>();
    for (int i = 0; i < leaves.size(); i++) {
      dividedInputs.add(divideRows(leaves.get(i), inputs.get(i), depth));
    }
    long totalRowCount = dividedInputs.stream().mapToLong(SubpartitionOperator::countRows).sum();
    return PageSource.concatenate(
        SpillPartitioner.PARTITION_COUNT,
        index -> {
          List<Rows> parts = dividedInputs.stream().map(rows -> rows.get(index)).toList();
          long rowCount = countRows(parts);
          // Hashing does not divide a frequent key, so its rows are left to the operators.
          return rowCount > maxRowCount && rowCount <= totalRowCount / 2 && depth + 1 < MAX_DEPTH
              ? runSubpartitions(taskIndex, parts, maxRowCount, depth + 1)
              : runTree(taskIndex, parts);
        });
  }

  private List<Rows> divideRows(Leaf leaf, Rows input, int depth) {
    List<Rows> parts = Stream.generate(Rows::new).limit(SpillPartitioner.PARTITION_COUNT).toList();
    // The levels differ from those of the operators, which may divide a subpartition again.
    SpillPartitioner partitioner =
        new SpillPartitioner(
            resources,
            leaf.types,
            leaf.keyColumns,
            SpillPartitioner.MAX_LEVEL + 1 + depth,
            (page, index) -> tryRetainPage(leaf, page, parts.get(index)));
    input.forEachPage(partitioner::addPage);
    input.releasePages();
    List<SpillFile> files = partitioner.finish();
    for (int i = 0; i < parts.size(); i++) {
      Rows rows = parts.get(i);
      rows.file = files.get(i);
      rows.otherPages = files.get(i).readPages();
      rows.rowCount += files.get(i).getRowCount();
    }
    return parts;
  }

  /** Half of the budget is left to the operators. */
  private boolean tryReservePage(Page page) {
    long byteCount = residentBytes + page.getRetainedBytes();
    return byteCount <= resources.getMemoryLimitBytes() / 2 && reservation.tryResize(byteCount);
  }

  private boolean tryRetainPage(Leaf leaf, Page page, Rows rows) {
    if (!tryReservePage(page)) {
      return false;
    }
    PageBuilder copy = PageBuilder.createKeepingHashes(leaf.types);
    copy.reserveRows(page.rowCount());
    copy.appendPage(page);
    rows.addPage(copy.build());
    return true;
  }

  private PageSource runTree(int taskIndex, List<Rows> inputs) {
    for (int i = 0; i < leaves.size(); i++) {
      leaves.get(i).pages = inputs.get(i);
    }
    return tree.openTask(taskIndex).runAtEnd(() -> inputs.forEach(Rows::releasePages));
  }

  private void addResidentBytes(long byteCount) {
    residentBytes += byteCount;
    reservation.forceResize(residentBytes);
  }

  private static long countRows(List<Rows> inputs) {
    return inputs.stream().mapToLong(rows -> rows.rowCount).sum();
  }
}
