package io.lineal.functions.kernel;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.time.ZoneConverter;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The flat argument columns of one call, with a cursor for kernels that work row by row. */
public final class Arguments {

  private final CallSite site;
  private final int argumentCount;
  private final FlatColumn[] columns;
  private final long[][] longs;
  private final Slice[] slices;
  private @Nullable ZoneConverter zone;
  private int rowCount;
  private boolean @Nullable [] skippedRows;

  final ResultSizes resultSizes = new ResultSizes();
  int rowIndex;
  boolean isResultNull;

  Arguments(CallSite site, int columnCount) {
    this.site = site;
    argumentCount = site.getArgumentCount();
    columns = new FlatColumn[columnCount];
    longs = new long[columns.length][];
    slices = new Slice[columns.length];
  }

  void setColumn(int argument, FlatColumn column) {
    columns[argument] = column;
    if (column instanceof LongColumn longColumn) {
      longs[argument] = longColumn.values();
    } else if (slices[argument] == null) {
      slices[argument] = new Slice();
    }
  }

  void startPage(int newRowCount, boolean @Nullable [] newSkippedRows) {
    rowCount = newRowCount;
    skippedRows = newSkippedRows;
  }

  public CallSite getSite() {
    return site;
  }

  /** Returns the converter of the job's time zone. */
  public ZoneConverter getZone() {
    if (zone == null) {
      zone = new ZoneConverter(site.environment().timeZone());
    }
    return zone;
  }

  public int getArgumentCount() {
    return argumentCount;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the flags of the rows whose result is null because an argument is null. */
  public boolean @Nullable [] getSkippedRows() {
    return skippedRows;
  }

  public FlatColumn getColumn(int argument) {
    return columns[argument];
  }

  public long[] getLongs(int argument) {
    return longs[argument];
  }

  public int getRowIndex() {
    return rowIndex;
  }

  public boolean isNull(int argument) {
    return columns[argument].isNull(rowIndex);
  }

  public long getLong(int argument) {
    return longs[argument][rowIndex];
  }

  public int getInt(int argument) {
    return (int) getLong(argument);
  }

  /** Returns an optional INT or BOOLEAN argument. */
  public int getInt(int argument, int defaultValue) {
    return argument < argumentCount ? getInt(argument) : defaultValue;
  }

  public double getDouble(int argument) {
    return Double.longBitsToDouble(getLong(argument));
  }

  /** Returns a view that the next call for the same argument resets. */
  public Slice getSlice(int argument) {
    return slices[argument].setValue((BytesColumn) columns[argument], rowIndex);
  }

  public String getString(int argument) {
    return ((BytesColumn) columns[argument]).getString(rowIndex);
  }

  /** Returns the elements of all rows of an array argument. */
  public Column getElements(int argument) {
    return ((ArrayColumn) columns[argument]).elements();
  }

  public int getElementStart(int argument) {
    return ((ArrayColumn) columns[argument]).offsets()[rowIndex];
  }

  public int getElementEnd(int argument) {
    return ((ArrayColumn) columns[argument]).offsets()[rowIndex + 1];
  }

  public int getElementCount(int argument) {
    return getElementEnd(argument) - getElementStart(argument);
  }

  public boolean isResultNull() {
    return isResultNull;
  }

  /** Returns the boxed value that {@link JavaValues} defines. */
  public @Nullable Object getValue(int argument) {
    return JavaValues.getValue(site.getType(argument), columns[argument], rowIndex);
  }

  public BigDecimal getDecimal(int argument) {
    return (BigDecimal) Objects.requireNonNull(getValue(argument));
  }

  /** Makes the current row's result null; returns 0 as a placeholder for its value. */
  public long setNullResult() {
    isResultNull = true;
    return 0;
  }
}
