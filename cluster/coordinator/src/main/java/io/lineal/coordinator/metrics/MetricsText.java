package io.lineal.coordinator.metrics;

import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** Builds Prometheus's text format. */
final class MetricsText {
  private final StringBuilder text = new StringBuilder();

  void addCounter(String name, String help, Number value) {
    addHeader(name, "counter", help);
    addSample(name, value);
  }

  void addGauge(String name, String help, Number value) {
    addHeader(name, "gauge", help);
    addSample(name, value);
  }

  void addLabelled(
      String name, String type, String help, String label, Map<?, ? extends Number> values) {
    addHeader(name, type, help);
    values.forEach((key, value) -> addSample(name + "{" + formatLabel(label, key) + "}", value));
  }

  void addHistograms(
      String name, String help, String label, Map<String, DurationHistogram> histograms) {
    addHeader(name, "histogram", help);
    histograms.forEach(
        (key, histogram) -> histogram.addSamples(this, name, formatLabel(label, key)));
  }

  static String formatLabel(String label, Object value) {
    return "%s=\"%s\""
        .formatted(label, value.toString().replaceAll("[\\\\\"]", "\\\\$0").replace("\n", "\\n"));
  }

  void addSummary(String name, String help, Number count, LongAdder totalNanos) {
    addHeader(name, "summary", help);
    addSample(name + "_count", count);
    addSample(name + "_sum", totalNanos.sum() / 1e9);
  }

  @Override
  public String toString() {
    return text.toString();
  }

  private void addHeader(String name, String type, String help) {
    text.append("# HELP lineal_%s %s\n# TYPE lineal_%s %s\n".formatted(name, help, name, type));
  }

  void addSample(String name, Number value) {
    text.append("lineal_").append(name).append(' ').append(value).append('\n');
  }
}
