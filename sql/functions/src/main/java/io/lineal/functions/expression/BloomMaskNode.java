package io.lineal.functions.expression;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;

/**
 * {@code bloom_mask(hash)}, which only the planner calls: the two bits of a Bloom filter's word
 * that the highest twelve bits of a non-null hash select.
 */
public record BloomMaskNode(Node hash) implements Node {
  @Override
  public Column evaluate(EvaluationFrame frame) {
    long[] hashes = ((LongColumn) hash.evaluate(frame).flatten()).values();
    long[] masks = new long[frame.getRowCount()];
    for (int i = 0; i < masks.length; i++) {
      masks[i] = 1L << (hashes[i] >>> 58) | 1L << (hashes[i] >>> 52);
    }
    return new LongColumn(masks.length, masks, null);
  }
}
