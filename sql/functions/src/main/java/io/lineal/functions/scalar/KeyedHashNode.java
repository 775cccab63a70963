package io.lineal.functions.scalar;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.FloatNormalizer;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.StructColumn;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.functions.expression.EvaluationFrame;
import io.lineal.functions.expression.Node;
import io.lineal.functions.kernel.CallSite;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code keyed_hash(key, value, ...)}, which only the planner calls: a struct of two BIGINTs, the
 * sum of an independently keyed {@link UniversalHash} of each value. It keeps no value of a page
 * for later pages, so its arguments may be transient columns. It tells -0.0 from 0.0, but no NaN
 * from another.
 */
public final class KeyedHashNode implements Node {
  private final List<ArgumentHasher> arguments;

  public KeyedHashNode(CallSite site) {
    String key = ((Expression.Literal) site.arguments().getFirst()).value();
    arguments =
        IntStream.range(1, site.getArgumentCount())
            .mapToObj(
                i ->
                    new ArgumentHasher(
                        site.getNode(i), site.getType(i), new UniversalHash(key + ":" + i)))
            .toList();
  }

  @Override
  public Column evaluate(EvaluationFrame frame) {
    int rowCount = frame.getRowCount();
    long[] first = new long[rowCount];
    long[] second = new long[rowCount];
    for (ArgumentHasher argument : arguments) {
      argument.addHashes(frame, first, second);
    }
    return new StructColumn(
        rowCount,
        List.of(new LongColumn(rowCount, first, null), new LongColumn(rowCount, second, null)),
        null);
  }

  private static final class ArgumentHasher {
    private final Node node;
    private final UniversalHash hash;
    private final FloatNormalizer normalizer;
    private final ByteWriter encoding = new ByteWriter();

    ArgumentHasher(Node node, DataType type, UniversalHash hash) {
      normalizer = FloatNormalizer.createForNans(List.of(type));
      this.node = node;
      this.hash = hash;
    }

    void addHashes(EvaluationFrame frame, long[] first, long[] second) {
      Column column =
          normalizer
              .normalizePage(new Page(first.length, new Column[] {node.evaluate(frame)}))
              .getColumn(0);
      if (column instanceof FlatColumn flat) {
        addRowHashes(flat, null, first, second);
        return;
      }
      FlatColumn entries = Column.getBase(column);
      int[] ids =
          column instanceof DictionaryColumn encoded ? encoded.ids() : new int[first.length];
      if (entries.rowCount() < first.length) {
        addEntryHashes(entries, ids, first, second);
      } else {
        addRowHashes(entries, ids, first, second);
      }
    }

    private void addEntryHashes(FlatColumn entries, int[] ids, long[] first, long[] second) {
      long[] entryFirst = new long[entries.rowCount()];
      long[] entrySecond = new long[entries.rowCount()];
      addRowHashes(entries, null, entryFirst, entrySecond);
      for (int row = 0; row < first.length; row++) {
        first[row] += entryFirst[ids[row]];
        second[row] += entrySecond[ids[row]];
      }
    }

    private void addRowHashes(
        FlatColumn values, int @Nullable [] ids, long[] first, long[] second) {
      boolean[] nulls = values.nulls();
      if (nulls == null && values instanceof LongColumn longs) {
        hash.addLongs(longs.values(), ids, first, second);
        return;
      }
      for (int row = 0; row < first.length; row++) {
        int index = ids == null ? row : ids[row];
        if (nulls != null && nulls[index]) {
          hash.addNull(first, second, row);
        } else if (values instanceof BytesColumn strings) {
          int start = strings.offsets()[index];
          hash.addBytes(strings.bytes(), start, strings.getLength(index), first, second, row);
        } else if (values instanceof Int128Column decimals) {
          hash.addInt128(decimals.high()[index], decimals.low()[index], first, second, row);
        } else if (values instanceof LongColumn longs) {
          hash.addLong(longs.values()[index], first, second, row);
        } else {
          encoding.setSize(0);
          encodeValue(values, index);
          hash.addBytes(encoding.getBytes(), 0, encoding.getSize(), first, second, row);
        }
      }
    }

    /** Appends bytes that are no prefix of those of another value of the same type. */
    private void encodeValue(Column column, int columnRow) {
      FlatColumn values = Column.getBase(column);
      int row = Column.getBaseRow(column, columnRow);
      encoding.writeByte(values.isNull(row) ? 0 : 1);
      if (values.isNull(row)) {
        return;
      }
      switch (values) {
        case LongColumn longs -> encoding.writeVarLong(longs.values()[row]);
        case Int128Column decimals -> {
          encoding.writeVarLong(decimals.high()[row]);
          encoding.writeVarLong(decimals.low()[row]);
        }
        case BytesColumn strings -> {
          encoding.writeVarLong(strings.getLength(row));
          encoding.writeBytes(strings.bytes(), strings.offsets()[row], strings.getLength(row));
        }
        case StructColumn struct -> struct.fields().forEach(field -> encodeValue(field, row));
        case ArrayColumn array -> {
          int[] offsets = array.offsets();
          encoding.writeVarLong(offsets[row + 1] - offsets[row]);
          for (int element = offsets[row]; element < offsets[row + 1]; element++) {
            encodeValue(array.elements(), element);
          }
        }
      }
    }
  }
}
