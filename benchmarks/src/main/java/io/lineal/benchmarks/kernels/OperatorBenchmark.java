package io.lineal.benchmarks.kernels;

import io.lineal.core.column.Page;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskResults;
import io.lineal.execution.StageExecutor;
import io.lineal.functions.FunctionRegistry;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Nanoseconds per input row of one batch, including its fingerprints and hash partitioning. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 500, timeUnit = TimeUnit.MILLISECONDS)
@Measurement(iterations = 15, time = 100, timeUnit = TimeUnit.MILLISECONDS)
@Fork(
    value = 1,
    jvmArgsAppend = {
      "-Xms1g",
      "-Xmx1g",
      "-XX:+AlwaysPreTouch",
      "-XX:+UseTransparentHugePages",
      "-XX:FreqInlineSize=100",
      "-XX:InlineSmallCode=500",
      "-XX:ParallelGCThreads=1"
    })
@SuppressWarnings("NullAway.Init")
public class OperatorBenchmark {
  private static final int ROW_COUNT = 1 << 19;

  @Param({
    "fingerprint",
    "distinctWideRows",
    "groupByDictionaries",
    "groupBySmallInteger",
    "groupByLong",
    "groupByUniqueLong",
    "groupByString",
    "joinMostlyMissing",
    "joinSmallInteger",
    "joinFanOut",
    "joinAndTopOne",
    "topTen",
    "sortLong",
    "sortString",
    "rowNumberByString",
    "runningSum",
    "runningSumLargePartitions",
    "slidingMax"
  })
  public String plan;

  @Param("65536")
  public int rowsPerTask;

  private List<List<List<Page>>> inputs;
  private StageExecutor executor;

  @Setup
  public void createStage() {
    int taskCount = ROW_COUNT / rowsPerTask;
    int visitorCount = rowsPerTask / 20;
    inputs =
        List.of(
            ClickPages.createTasks(1, taskCount, rowsPerTask, visitorCount),
            ClickPages.createTasks(2, taskCount, rowsPerTask / 10, visitorCount));
    StagePlan stage =
        new StagePlan(
            1,
            plan,
            OperatorPlans.createPlan(plan),
            taskCount,
            List.of(),
            new StageOutput.Shuffle(new Partitioning.Hash(List.of(0), 2048)),
            0,
            Determinism.DETERMINISTIC,
            Determinism.DETERMINISTIC,
            List.of(),
            List.of(),
            0);
    JobPlan job = new JobPlan("", List.of(stage), Settings.DEFAULT, 0, List.of());
    executor =
        new StageExecutor(job, 1, FunctionRegistry.create(List.of()), new MemoryBudget(1L << 30));
  }

  @Benchmark
  @OperationsPerInvocation(ROW_COUNT)
  public TaskResults executeBatch() {
    return executor.executeBatch(new InMemoryBatch(inputs));
  }
}
