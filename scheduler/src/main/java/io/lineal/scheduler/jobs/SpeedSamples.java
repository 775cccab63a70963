package io.lineal.scheduler.jobs;

import io.lineal.scheduler.workers.Worker;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The work of each worker in one stage attempt. It is compared with the stage's mean as late as
 * possible, because the first batches to finish are those of the fastest workers.
 */
public final class SpeedSamples {
  private record Sample(long weight, long wallNanos) {
    Sample add(Sample other) {
      return new Sample(weight + other.weight, wallNanos + other.wallNanos);
    }
  }

  private final Map<Worker, Sample> samples = new LinkedHashMap<>();
  private Sample total = new Sample(0, 0);

  void addBatch(Worker worker, long weight, long wallNanos) {
    Sample sample = new Sample(weight, wallNanos);
    samples.merge(worker, sample, Sample::add);
    total = total.add(sample);
  }

  /** Moves the samples into the speeds of their workers. */
  public void updateSpeeds() {
    double nanosPerWeight = (double) total.wallNanos() / Math.max(1, total.weight());
    samples.forEach(
        (worker, sample) ->
            worker.speed.addMeasurement(
                nanosPerWeight * (double) sample.weight() / worker.getSlotCount(),
                (double) sample.wallNanos() / worker.getSlotCount()));
    samples.clear();
  }
}
