package io.lineal.functions.aggregate;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.text.TextBuffer;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.value.ColumnOperations;
import io.lineal.functions.value.ValueHashes;
import io.lineal.functions.value.XxHash64;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * APPROX_COUNT_DISTINCT with Spark's hash, register count and estimate. A state is empty, or the
 * index width followed by either all registers or, when shorter, a 4-byte (index, rank) pair per
 * used register.
 */
final class HyperLogLogAccumulator extends GroupedAccumulator {
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final double DEFAULT_DEVIATION = 0.05;
  private static final int MIN_INDEX_BITS = 4;
  private static final int MAX_INDEX_BITS = 18;

  /** Larger registers start as a list of pairs, because one page can create 4,096 groups. */
  private static final int MAX_EAGER_INDEX_BITS = 10;

  /** A list becomes registers once it has one pair for this many of them. */
  private static final int REGISTERS_PER_PAIR = 16;

  private byte[][] registers = new byte[0][];

  /** The pair count and then the pairs of each group that has values, but no registers. */
  private int[][] pairLists = new int[0][];

  private int indexBits;
  private long registerBytes;

  HyperLogLogAccumulator(Binding binding) {
    super(binding);
  }

  @Override
  void resizeGroups(int newCapacity) {
    registers = Arrays.copyOf(registers, newCapacity);
    pairLists = Arrays.copyOf(pairLists, newCapacity);
  }

  @Override
  void clearGroups(int groupCount) {
    Arrays.fill(registers, 0, groupCount, null);
    Arrays.fill(pairLists, 0, groupCount, null);
    indexBits = 0;
    registerBytes = 0;
  }

  @Override
  void accumulateInput(int[] groupIds, Page arguments) {
    recordIndexBits(getIndexBits(arguments));
    long[] hashes = hashValues(arguments);
    boolean[] nulls = ColumnOperations.getNulls(arguments.getColumn(0));
    for (int i = 0; i < hashes.length; i++) {
      if (nulls == null || !nulls[i]) {
        addPair(groupIds[i], toPair(hashes[i], indexBits));
      }
    }
  }

  @Override
  void accumulateStates(int[] groupIds, Page states) {
    BytesColumn column = (BytesColumn) states.getColumn(0).flatten();
    byte[] bytes = column.bytes();
    for (int i = 0; i < states.rowCount(); i++) {
      int start = column.offsets()[i] + 1;
      int end = column.offsets()[i + 1];
      if (start > end) {
        continue;
      }
      recordIndexBits(bytes[start - 1]);
      if (end - start == 1 << indexBits) {
        byte[] target = getRegisters(groupIds[i]);
        for (int j = 0; j < target.length; j++) {
          target[j] = (byte) Math.max(target[j], bytes[start + j]);
        }
      } else {
        for (int j = start; j < end; j += Integer.BYTES) {
          addPair(groupIds[i], (int) INT_VIEW.get(bytes, j));
        }
      }
    }
  }

  @Override
  public List<DataType> getStateTypes() {
    return List.of(DataType.BINARY);
  }

  @Override
  public Page convertToStates(Page arguments) {
    int indexBits = getIndexBits(arguments);
    long[] hashes = hashValues(arguments);
    BytesColumnBuilder output = new BytesColumnBuilder();
    byte[] state = {(byte) indexBits, 0, 0, 0, 0};
    for (int i = 0; i < hashes.length; i++) {
      INT_VIEW.set(state, 1, toPair(hashes[i], indexBits));
      output.appendBytes(state, 0, arguments.getColumn(0).isNull(i) ? 0 : state.length);
    }
    return new Page(hashes.length, new Column[] {output.build()});
  }

  @Override
  public Page getStates(int firstGroup, int count) {
    TextBuffer output = new TextBuffer(0);
    int[] offsets = new int[count + 1];
    for (int i = 0; i < count; i++) {
      if (registers[firstGroup + i] != null) {
        writeState(registers[firstGroup + i], output);
      } else if (pairLists[firstGroup + i] != null) {
        writePairs(pairLists[firstGroup + i], output);
      }
      offsets[i + 1] = output.getLength();
    }
    return new Page(count, new Column[] {new BytesColumn(count, output.getBytes(), offsets, null)});
  }

  @Override
  public Column getResults(int firstGroup, int count) {
    long[] estimates = new long[count];
    for (int i = 0; i < count; i++) {
      int group = firstGroup + i;
      if (registers[group] != null || pairLists[group] != null) {
        estimates[i] =
            HyperLogLogEstimator.estimateCardinality(
                registers[group] != null ? registers[group] : createRegisters(group));
      }
    }
    return new LongColumn(count, estimates, null);
  }

  @Override
  public long getRetainedBytes() {
    return 16L * registers.length + registerBytes;
  }

  private long[] hashValues(Page arguments) {
    long[] hashes = new long[arguments.rowCount()];
    Arrays.fill(hashes, ValueHashes.DEFAULT_SEED);
    XxHash64.INSTANCE.hashColumn(getInputType(), arguments.getColumn(0), hashes);
    return hashes;
  }

  private void recordIndexBits(int newIndexBits) {
    if (indexBits != 0 && indexBits != newIndexBits) {
      throw new LinealException(
          ErrorCode.INVALID_FUNCTION_ARGUMENT,
          "The relative deviation of approx_count_distinct must be a constant");
    }
    indexBits = newIndexBits;
  }

  private void addPair(int group, int pair) {
    if (registers[group] != null) {
      mergePair(registers[group], pair);
      return;
    }
    int[] pairs = pairLists[group];
    int count = pairs == null ? 0 : pairs[0];
    if (indexBits <= MAX_EAGER_INDEX_BITS || count >= (1 << indexBits) / REGISTERS_PER_PAIR) {
      mergePair(getRegisters(group), pair);
      return;
    }
    if (pairs == null || count + 1 == pairs.length) {
      registerBytes += pairs == null ? 32 : (long) Integer.BYTES * pairs.length;
      pairs = pairs == null ? new int[4] : Arrays.copyOf(pairs, 2 * pairs.length);
      pairLists[group] = pairs;
    }
    pairs[++pairs[0]] = pair;
  }

  private byte[] getRegisters(int group) {
    if (registers[group] == null) {
      registers[group] = createRegisters(group);
      registerBytes += 16 + (1L << indexBits);
      pairLists[group] = null;
    }
    return registers[group];
  }

  private byte[] createRegisters(int group) {
    byte[] ranks = new byte[1 << indexBits];
    int[] pairs = pairLists[group];
    for (int i = 1; pairs != null && i <= pairs[0]; i++) {
      mergePair(ranks, pairs[i]);
    }
    return ranks;
  }

  private void writePairs(int[] pairs, TextBuffer output) {
    output.appendByte(indexBits);
    for (int i = 1; i <= pairs[0]; i++) {
      writePair(pairs[i], output);
    }
  }

  private static void writePair(int pair, TextBuffer output) {
    int index = output.allocateBytes(Integer.BYTES);
    INT_VIEW.set(output.getBytes(), index, pair);
  }

  private static int getIndexBits(Page arguments) {
    double deviation =
        arguments.columns().length > 1 && arguments.rowCount() > 0
            ? Double.longBitsToDouble(ColumnOperations.getLongs(arguments.getColumn(1))[0])
            : DEFAULT_DEVIATION;
    double indexBits = Math.ceil(2 * Math.log(1.106 / deviation) / Math.log(2));
    if (!(indexBits >= MIN_INDEX_BITS && indexBits <= MAX_INDEX_BITS)) {
      throw new LinealException(
          ErrorCode.INVALID_FUNCTION_ARGUMENT,
          "The relative deviation "
              + deviation
              + " of approx_count_distinct must be between 0.0022 and 0.39");
    }
    return (int) indexBits;
  }

  private static int toPair(long hash, int indexBits) {
    int rank = Long.numberOfLeadingZeros((hash << indexBits) | (1L << (indexBits - 1))) + 1;
    return ((int) (hash >>> (Long.SIZE - indexBits)) << Byte.SIZE) | rank;
  }

  private static void mergePair(byte[] target, int pair) {
    target[pair >>> Byte.SIZE] = (byte) Math.max(target[pair >>> Byte.SIZE], (byte) pair);
  }

  private static void writeState(byte[] ranks, TextBuffer output) {
    output.appendByte(Integer.numberOfTrailingZeros(ranks.length));
    int start = output.getLength();
    for (int i = 0; i < ranks.length && output.getLength() - start < ranks.length; i++) {
      if (ranks[i] != 0) {
        writePair((i << Byte.SIZE) | ranks[i], output);
      }
    }
    if (output.getLength() - start >= ranks.length) {
      output.truncateTo(start);
      output.appendBytes(ranks);
    }
  }
}
