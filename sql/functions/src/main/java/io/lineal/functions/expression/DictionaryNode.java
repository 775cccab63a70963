package io.lineal.functions.expression;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.error.LinealException;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic expression of one input column. It is evaluated once per dictionary entry as soon
 * as the dictionary has been seen with as many rows as it has entries, which at most doubles the
 * cost of the better choice.
 */
public final class DictionaryNode implements Node {
  /** Bounds the memory of the results, which no operator accounts for. */
  private static final int MAX_ENTRY_COUNT = 1 << 17;

  private final Node expression;
  private final int inputSlot;
  private @Nullable FlatColumn dictionary;
  private @Nullable FlatColumn entryResults;
  private long seenRowCount;
  private boolean hasFailingEntry;

  public DictionaryNode(Node expression, int inputSlot) {
    this.expression = expression;
    this.inputSlot = inputSlot;
  }

  @Override
  public Column evaluate(EvaluationFrame frame) {
    Column encoded = findEncodedResult(frame);
    return encoded == null ? expression.evaluate(frame) : encoded;
  }

  @Override
  public int selectRows(EvaluationFrame frame, int[] rows) {
    Column encoded = findEncodedResult(frame);
    return encoded == null
        ? expression.selectRows(frame, rows)
        : Selections.selectNonZero(encoded, rows);
  }

  private @Nullable Column findEncodedResult(EvaluationFrame frame) {
    Column input = frame.getSlot(inputSlot);
    if (input instanceof FlatColumn) {
      return null;
    }
    FlatColumn results = findEntryResults(frame, Column.getBase(input));
    if (results == null) {
      return null;
    }
    return input instanceof DictionaryColumn encoded
        ? new DictionaryColumn(input.rowCount(), encoded.ids(), results)
        : new ConstantColumn(input.rowCount(), results);
  }

  private @Nullable FlatColumn findEntryResults(EvaluationFrame frame, FlatColumn entries) {
    // Column records compare their arrays by identity, so this takes constant time.
    if (!entries.equals(dictionary)) {
      dictionary = entries;
      entryResults = null;
      seenRowCount = 0;
      hasFailingEntry = false;
    }
    seenRowCount += frame.getRowCount();
    if (entryResults == null
        && !hasFailingEntry
        && seenRowCount >= entries.rowCount()
        && entries.rowCount() <= MAX_ENTRY_COUNT) {
      EvaluationFrame entryFrame = frame.createDetached(entries.rowCount());
      entryFrame.setSlot(inputSlot, entries);
      try {
        entryResults = expression.evaluate(entryFrame).flatten();
      } catch (LinealException e) {
        // The entry may be unreferenced. Evaluation by row raises the error if it is not.
        hasFailingEntry = true;
      }
    }
    return entryResults;
  }
}
