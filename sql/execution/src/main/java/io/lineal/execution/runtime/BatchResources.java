package io.lineal.execution.runtime;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.task.BatchContext;
import io.lineal.core.task.DuplicateSample;
import io.lineal.core.task.HashSum;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskInput;
import io.lineal.core.type.DataType;
import io.lineal.functions.Functions;
import io.lineal.functions.RowSelector;
import io.lineal.functions.catalog.Accumulator;
import io.lineal.functions.expression.PageProjector;
import io.lineal.functions.kernel.Environment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates the resources of one batch's operators, and releases them however the batch ends. */
public final class BatchResources implements AutoCloseable {
  private final BatchContext context;
  private final Functions functions;
  private final Environment environment;
  private final List<MemoryReservation> reservations = new ArrayList<>();
  private final Set<TaskInput> inputs = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<SpillFile> spillFiles = new HashSet<>();
  private final ByteWriter spillBuffer = new ByteWriter();
  private final RowCounter rowCounter;
  private final List<Supplier<List<DuplicateSample>>> sampleSources = new ArrayList<>();
  private long spillFileCount;
  private long inputBytes;
  private HashSum duplicateSum = HashSum.ZERO;

  public BatchResources(BatchContext context, Functions functions, Environment environment) {
    this.context = context;
    this.functions = functions;
    this.environment = environment;
    rowCounter = new RowCounter(context.getTasks());
  }

  public PageProjector compileProjection(List<Expression> expressions) {
    return functions.compileProjection(expressions, environment);
  }

  public RowSelector compilePredicate(Expression predicate) {
    RowSelector selector = functions.compilePredicate(predicate, environment);
    if (!createsVariableWidthValues(predicate) && !SlicedEvaluation.isWide(List.of(predicate))) {
      return selector;
    }
    SlicedEvaluation evaluation = new SlicedEvaluation(List.of(predicate));
    return (page, rows) -> evaluation.selectRows(selector, page, rows);
  }

  private static boolean createsVariableWidthValues(Expression expression) {
    return expression instanceof Expression.Call call
        && (RowSizes.hasVariableWidth(call.type())
            || call.arguments().stream().anyMatch(BatchResources::createsVariableWidthValues));
  }

  public Accumulator createAccumulator(String name, List<DataType> argumentTypes) {
    return functions.createAccumulator(name, argumentTypes);
  }

  public List<DataType> getStateTypes(String aggregateName, List<DataType> argumentTypes) {
    List<Expression> arguments =
        argumentTypes.stream()
            .<Expression>map(type -> new Expression.ColumnReference(0, type))
            .toList();
    return functions.resolveInternalCall(aggregateName, arguments).stateTypes();
  }

  /** The batch's reservations are guaranteed equal parts of a quarter of the budget. */
  public MemoryReservation createReservation() {
    MemoryBudget budget = context.getMemoryBudget();
    MemoryReservation reservation =
        new MemoryReservation(budget, () -> budget.getLimitBytes() / (4L * reservations.size()));
    reservations.add(reservation);
    return reservation;
  }

  public boolean isFurtherSplitPart() {
    return context.isFurtherSplitPart();
  }

  public int getAttemptNumber() {
    return context.getAttemptNumber();
  }

  public void addToDuplicateSum(HashSum hash) {
    duplicateSum = duplicateSum.add(hash);
  }

  public HashSum getDuplicateSum() {
    return duplicateSum;
  }

  /** {@code source} is called once all tasks have finished. */
  public void addDuplicateSamples(Supplier<List<DuplicateSample>> source) {
    sampleSources.add(source);
  }

  public List<DuplicateSample> listDuplicateSamples() {
    return sampleSources.stream().flatMap(source -> source.get().stream()).toList();
  }

  public int getTaskCount() {
    return context.getTasks().getTaskCount();
  }

  public RowCounter getRowCounter() {
    return rowCounter;
  }

  public long getMemoryLimitBytes() {
    return context.getMemoryBudget().getLimitBytes();
  }

  public SpillFile createSpillFile() {
    Path path = context.getSpillDirectory().resolve("spill-" + spillFileCount++);
    SpillFile file = new SpillFile(path, spillBuffer, context, spillFiles::remove);
    spillFiles.add(file);
    return file;
  }

  /** Returns an operator that reads {@code openInput}, which it calls for its first task. */
  public Operator createLeaf(Function<BatchContext, TaskInput> openInput) {
    return new Operator() {
      private @Nullable TaskInput input;

      @Override
      public PageSource openTask(int taskIndex) {
        if (input == null) {
          input = openInput.apply(context);
        }
        return readTask(input, taskIndex);
      }
    };
  }

  /** Returns all rows of a broadcast, from the beginning. */
  public PageSource readBroadcast(PlanNode.BroadcastRead read) {
    TaskInput input = context.openBroadcast(read);
    return rowCounter
        .countBroadcast(readTask(input, 0), read.stageId())
        .runAtEnd(
            () -> {
              inputs.remove(input);
              input.close();
            });
  }

  public void finishInputs() {
    inputs.forEach(TaskInput::finishReading);
  }

  public void recordGeneratedRows(int rowCount) {
    context.recordGeneratedRows(rowCount);
  }

  public void checkCancelled() {
    context.checkCancelled();
  }

  /** Deletes the spill files that a task left, for example because a limit ended it early. */
  public void deleteSpillFiles() {
    if (!spillFiles.isEmpty()) {
      List.copyOf(spillFiles).forEach(SpillFile::delete);
    }
  }

  @Override
  public void close() {
    reservations.forEach(MemoryReservation::release);
    context.getMemoryBudget().release(inputBytes);
    try {
      inputs.forEach(TaskInput::close);
    } finally {
      deleteSpillFiles();
    }
  }

  private PageSource readTask(TaskInput input, int taskIndex) {
    inputs.add(input);
    return () -> {
      context.checkCancelled();
      Page page = input.readPage(taskIndex);
      reserveInputMemory();
      return page;
    };
  }

  /** An input cannot spill, so its memory makes the operators spill sooner. */
  private void reserveInputMemory() {
    long byteCount = 0;
    for (TaskInput input : inputs) {
      byteCount += input.getRetainedBytes();
    }
    context.getMemoryBudget().forceReserve(byteCount - inputBytes);
    inputBytes = byteCount;
  }

  public void setTaskIndex(int taskIndex) {
    environment.taskIndex().set(taskIndex);
  }
}
