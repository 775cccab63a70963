package io.lineal.scheduler.jobs;

import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerSpeed;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * The work of each worker in one stage attempt. It is compared with the stage's mean as late as
 * possible, because the first batches to finish are those of the fastest workers.
 */
final class SpeedSamples {
  private record Sample(long weight, long nanos) {
    Sample add(Sample other) {
      return new Sample(weight + other.weight, nanos + other.nanos);
    }
  }

  private final Function<RegisteredWorker, WorkerSpeed> speedSelector;
  private final Map<RegisteredWorker, Sample> samples = new LinkedHashMap<>();
  private Sample total = new Sample(0, 0);

  SpeedSamples(Function<RegisteredWorker, WorkerSpeed> speedSelector) {
    this.speedSelector = speedSelector;
  }

  void addBatch(RegisteredWorker worker, long weight, long nanos) {
    Sample sample = new Sample(weight, nanos);
    samples.merge(worker, sample, Sample::add);
    total = total.add(sample);
  }

  /** Moves the samples into the speeds of their workers. */
  void updateSpeeds() {
    double nanosPerWeight = (double) total.nanos() / Math.max(1, total.weight());
    samples.forEach(
        (worker, sample) ->
            speedSelector
                .apply(worker)
                .addMeasurement(
                    nanosPerWeight * (double) sample.weight() / worker.getSlotCount(),
                    (double) sample.nanos() / worker.getSlotCount()));
    samples.clear();
  }
}
