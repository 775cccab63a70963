package io.lineal.functions.aggregate;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;

/** The HyperLogLog++ estimate for one register count, with the choices that Spark makes. */
final class HyperLogLogEstimator {
  private static final int NEIGHBOR_COUNT = 6;
  private static final Map<Integer, HyperLogLogEstimator> ESTIMATORS = new ConcurrentHashMap<>();

  private final double linearCountingThreshold;
  private final double[] rawEstimates;
  private final double[] biases;

  private HyperLogLogEstimator(int indexBits) {
    Properties tables = new Properties();
    try (InputStream input = getClass().getResourceAsStream("hyperloglog-bias.properties")) {
      tables.load(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    linearCountingThreshold = Double.parseDouble(tables.getProperty(indexBits + ".threshold"));
    rawEstimates = parseNumbers(tables.getProperty(indexBits + ".estimates"));
    biases = parseNumbers(tables.getProperty(indexBits + ".biases"));
  }

  static long estimateCardinality(byte[] ranks) {
    return Math.round(
        ESTIMATORS
            .computeIfAbsent(Integer.numberOfTrailingZeros(ranks.length), HyperLogLogEstimator::new)
            .computeEstimate(ranks));
  }

  private double computeEstimate(byte[] ranks) {
    double size = ranks.length;
    int emptyCount = 0;
    double inverseSum = 0;
    for (byte rank : ranks) {
      emptyCount += rank == 0 ? 1 : 0;
      inverseSum += 1.0 / (1L << rank);
    }
    double alpha =
        switch (ranks.length) {
          case 16 -> 0.673;
          case 32 -> 0.697;
          case 64 -> 0.709;
          default -> 0.7213 / (1 + 1.079 / size);
        };
    double rawEstimate = alpha * size * size / inverseSum;
    double linearEstimate = size * StrictMath.log(size / emptyCount);
    if (emptyCount > 0
        && (linearEstimate <= linearCountingThreshold || rawEstimate <= 2.5 * size)) {
      return linearEstimate;
    }
    return rawEstimate < 5 * size ? rawEstimate - interpolateBias(rawEstimate) : rawEstimate;
  }

  /** Returns the mean bias of the consecutive table entries that are nearest to the estimate. */
  private double interpolateBias(double rawEstimate) {
    int index = Arrays.binarySearch(rawEstimates, rawEstimate);
    int start = Math.max((index < 0 ? ~index : index) - NEIGHBOR_COUNT + 1, 0);
    int end = Math.min(start + NEIGHBOR_COUNT, rawEstimates.length);
    while (end < rawEstimates.length
        && Math.abs(rawEstimates[end] - rawEstimate)
            < Math.abs(rawEstimates[start] - rawEstimate)) {
      start++;
      end++;
    }
    return Arrays.stream(biases, start, end).reduce(0, Double::sum) / (end - start);
  }

  private static double[] parseNumbers(String text) {
    return Arrays.stream(text.split(" ")).mapToDouble(Double::parseDouble).toArray();
  }
}
