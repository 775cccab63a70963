package io.lineal.testsupport.runner;

import io.lineal.testsupport.SingleJvm;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Divides test methods into shards of similar duration. A long class is split so that it does not
 * end last, and short classes share a JVM so that they share its warm-up.
 */
final class ShardPlanner {
  private static final double MIN_SHARD_SECONDS = 10;
  private static final double MAX_SHARD_SECONDS = 300;

  /** Each part of a split class repeats the set-up of the class. */
  private static final double MIN_PART_SECONDS = 40;

  private static final int SHARDS_PER_CORE = 3;

  private final TestDurations durations;
  private final double shardSeconds;
  private final List<Shard> shards = new ArrayList<>();

  private ShardPlanner(TestDurations durations, double shardSeconds) {
    this.durations = durations;
    this.shardSeconds = shardSeconds;
  }

  /**
   * Returns shards that hold each method once, longest first. Process tests come last, because
   * their failure detectors would suffer from the load of the in-process tests.
   */
  static List<Shard> planShards(
      Map<TestModule, List<TestMethod>> methodsByModule, TestDurations durations, int coreCount) {
    double totalSeconds =
        methodsByModule.values().stream().mapToDouble(durations::estimateSeconds).sum();
    double shardSeconds =
        Math.clamp(
            totalSeconds / coreCount / SHARDS_PER_CORE, MIN_SHARD_SECONDS, MAX_SHARD_SECONDS);
    ShardPlanner planner = new ShardPlanner(durations, shardSeconds);
    methodsByModule.forEach(planner::addModule);
    return planner.shards.stream()
        .sorted(
            Comparator.comparing(Shard::hasProcessTests)
                .thenComparing(Shard::estimatedSeconds, Comparator.reverseOrder()))
        .toList();
  }

  private void addModule(TestModule module, List<TestMethod> methods) {
    Map<String, List<TestMethod>> methodsByClass =
        methods.stream()
            .collect(
                Collectors.groupingBy(TestMethod::className, TreeMap::new, Collectors.toList()));
    List<TestMethod> group = new ArrayList<>();
    for (List<TestMethod> classMethods : methodsByClass.values()) {
      if (classMethods.getFirst().isProcessTest()
          || durations.estimateSeconds(classMethods) > shardSeconds / 2) {
        splitClass(module, classMethods);
        continue;
      }
      group.addAll(classMethods);
      if (durations.estimateSeconds(group) > shardSeconds / 2) {
        addShard(module, group);
        group = new ArrayList<>();
      }
    }
    if (!group.isEmpty()) {
      addShard(module, group);
    }
  }

  /** Assigns each method, longest first, to the shortest part. */
  private void splitClass(TestModule module, List<TestMethod> methods) {
    if (methods.getFirst().tags().contains(SingleJvm.TAG)) {
      addShard(module, methods);
      return;
    }
    double partSeconds = Math.max(shardSeconds, MIN_PART_SECONDS);
    int partCount =
        Math.min((int) Math.ceil(durations.estimateSeconds(methods) / partSeconds), methods.size());
    List<List<TestMethod>> parts =
        Stream.<List<TestMethod>>generate(ArrayList::new).limit(partCount).toList();
    Comparator<TestMethod> methodOrder = Comparator.comparingDouble(durations::estimateSeconds);
    Comparator<List<TestMethod>> partOrder = Comparator.comparingDouble(durations::estimateSeconds);
    for (TestMethod method : methods.stream().sorted(methodOrder.reversed()).toList()) {
      Collections.min(parts, partOrder).add(method);
    }
    parts.forEach(part -> addShard(module, part));
  }

  private void addShard(TestModule module, List<TestMethod> methods) {
    String name = methods.getFirst().getSimpleClassName() + "-" + (shards.size() + 1);
    shards.add(new Shard(module, name, methods, durations.estimateSeconds(methods)));
  }
}
