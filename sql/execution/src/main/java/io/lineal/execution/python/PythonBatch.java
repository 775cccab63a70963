package io.lineal.execution.python;

import com.google.common.base.Suppliers;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.task.BatchContext;
import io.lineal.core.type.DataType;
import io.lineal.functions.kernel.PythonEvaluator;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The Python processes of one batch, each acquired at its first row. All expressions share one. An
 * operator has its own, because its function asks for input while the operators below it run.
 */
public final class PythonBatch implements PythonEvaluator, AutoCloseable {
  private record Lease(PythonProcess process, String scope) {}

  private final BatchContext context;
  private final String timeZone;
  private final List<Lease> leases = new ArrayList<>();
  private final Map<String, PythonProcess> sharedProcesses = new HashMap<>();
  private final List<Runnable> finishActions = new ArrayList<>();
  private int callCount;

  public PythonBatch(BatchContext context, ZoneId timeZone) {
    this.context = context;
    // Python knows a fixed offset only as +08:00, and UTC not as Z.
    this.timeZone =
        timeZone.normalized().equals(ZoneOffset.UTC) ? "UTC" : timeZone.normalized().getId();
  }

  @Override
  public Function<Page, Column> bindFunction(
      PythonFunction function, List<DataType> argumentTypes) {
    Supplier<PythonCall> call =
        Suppliers.memoize(
            () -> {
              PythonProcess process =
                  sharedProcesses.computeIfAbsent(getScope(function), this::acquireProcess);
              return defineCall(
                  process, function, 0, argumentTypes, List.of(function.resultType()));
            });
    return page -> {
      if (page.rowCount() == 0) {
        return ColumnBuilder.create(function.resultType()).build();
      }
      return call.get().decodeResult(call.get().sendPage(page)).getColumn(0);
    };
  }

  /** {@code finishAction} must leave the process waiting for a command. */
  PythonCall defineOperatorCall(
      PythonFunction function,
      int keyCount,
      List<DataType> inputTypes,
      List<DataType> resultTypes,
      Runnable finishAction) {
    finishActions.add(finishAction);
    return defineCall(
        acquireProcess(getScope(function)), function, keyCount, inputTypes, resultTypes);
  }

  private PythonCall defineCall(
      PythonProcess process,
      PythonFunction function,
      int keyCount,
      List<DataType> inputTypes,
      List<DataType> resultTypes) {
    PythonCall.Definition definition =
        new PythonCall.Definition(
            function,
            context.downloadCode(function.codeUri()).toString(),
            function.moduleUris().stream()
                .map(uri -> context.downloadCode(uri).toString())
                .toList(),
            timeZone,
            keyCount);
    PythonCall call =
        new PythonCall(
            process, callCount++, definition, inputTypes, resultTypes, context::checkCancelled);
    finishActions.add(() -> call.sendCommand(PythonProcess.END));
    return call;
  }

  private PythonProcess acquireProcess(String scope) {
    leases.add(new Lease(PythonPool.INSTANCE.acquireProcess(scope), scope));
    return leases.getLast().process();
  }

  /** Identifies the session and its modules, which a process cannot unload. */
  private static String getScope(PythonFunction function) {
    return function.codeUri().replaceFirst("/[^/]*/[^/]*$", "") + function.moduleUris();
  }

  /** Ends the functions' generators, which may still fail, and frees the processes for reuse. */
  public void finishCalls() {
    finishActions.forEach(Runnable::run);
    leases.forEach(lease -> lease.process().reportCpuTime());
    leases.forEach(lease -> PythonPool.INSTANCE.releaseProcess(lease.process(), lease.scope()));
    leases.clear();
  }

  /** Kills the processes of a batch that has failed. */
  @Override
  public void close() {
    leases.forEach(lease -> PythonPool.INSTANCE.discardProcess(lease.process()));
  }
}
