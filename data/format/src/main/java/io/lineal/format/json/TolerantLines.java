package io.lineal.format.json;

import io.lineal.format.json.JsonScanner.ErrorHandling;
import io.lineal.format.json.JsonScanner.MalformedTextException;
import io.lineal.format.text.ByteSearch;
import io.lineal.format.text.TextInput;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/**
 * Reads lines of JSON and marks the malformed ones. A line is parsed once, and only after an error
 * again: first for its syntax, and then for the values that fit their columns.
 */
final class TolerantLines {
  /** Receives the rows of the current group. */
  interface RowSink {
    void readObject(JsonScanner scanner);

    void appendNullRow();

    /** Discards all after the first {@code rowCount} rows, including a partly read object. */
    void truncateRows(int rowCount);
  }

  private static final ByteSearch LINE_FEEDS = ByteSearch.createWithLineFeed('\n', '\n');

  private final TextInput input;
  private final RowSink sink;

  /** A value that contradicts an inferred schema shows a fault of the sample, not of the row. */
  private final ErrorHandling mismatchHandling;

  /** Whether the sink is given only lines of valid syntax, because it cannot discard rows. */
  private final boolean checksSyntaxFirst;

  /** Whether nothing would show that a row of NULLs stands for a malformed line. */
  private final boolean rejectsMalformedLines;

  private int rowCount;
  private int lineStart;
  private int lineEnd;

  TolerantLines(
      TextInput input,
      RowSink sink,
      boolean hasDeclaredSchema,
      boolean checksSyntaxFirst,
      boolean rejectsMalformedLines) {
    this.rejectsMalformedLines = rejectsMalformedLines;
    this.input = input;
    this.sink = sink;
    this.checksSyntaxFirst = checksSyntaxFirst;
    mismatchHandling = hasDeclaredSchema ? ErrorHandling.NULL_FIELD : ErrorHandling.REPORT;
  }

  /** Moves the scanner to the line's line feed, and returns the group's new row count. */
  int readLine(JsonScanner scanner, int firstRow) {
    lineStart = scanner.getPosition();
    lineEnd = LINE_FEEDS.findNext(input.getBytes(), lineStart);
    rowCount = firstRow;
    boolean isValidText = input.isValidLine(lineStart, lineEnd + 1);
    if (checksSyntaxFirst
        || !isValidText
        || !tryReadObjects(scanner, ErrorHandling.SIGNAL, this::readRow)) {
      rowCount = firstRow;
      sink.truncateRows(firstRow);
      if (isValidText && tryReadObjects(scanner, ErrorHandling.SIGNAL, JsonScanner::skipValue)) {
        var _ = tryReadObjects(scanner, mismatchHandling, this::readRow);
        if (scanner.hasNulledField()) {
          markMalformed(firstRow);
        }
      } else if (rejectsMalformedLines) {
        throw input.createError(
            lineStart,
            "the line is malformed, and the schema, which was inferred from a sample without such a line, has no column for its text. Declare a schema with the corrupt record column, raise sample_bytes or sample_files, or set mode=DROPMALFORMED");
      } else {
        input.markRecord(rowCount, lineStart);
        sink.appendNullRow();
        rowCount++;
        markMalformed(firstRow);
      }
    }
    scanner.moveTo(lineEnd);
    return rowCount;
  }

  /** As in Spark, a line may be an array of objects. */
  private boolean tryReadObjects(
      JsonScanner scanner, ErrorHandling handling, Consumer<JsonScanner> reader) {
    scanner.restartAt(TextInput.skipByteOrderMark(input.getBytes(), lineStart), handling);
    try {
      while (scanner.peekToken() != '\n') {
        if (scanner.peekToken() == '[') {
          for (boolean hasItem = scanner.startItems(']');
              hasItem;
              hasItem = scanner.continueItems(']')) {
            readObject(scanner, reader);
          }
        } else {
          readObject(scanner, reader);
        }
        // Spark ignores what follows the first value, such as a comma. Another object is a row
        // here.
        if (input.followsSpark() && scanner.peekToken() != '{') {
          break;
        }
      }
      return true;
    } catch (MalformedTextException e) {
      return false;
    }
  }

  private static void readObject(JsonScanner scanner, Consumer<JsonScanner> reader) {
    if (scanner.peekToken() != '{') {
      throw new MalformedTextException();
    }
    reader.accept(scanner);
  }

  private void readRow(JsonScanner scanner) {
    input.markRecord(rowCount, scanner.getPosition());
    sink.readObject(scanner);
    rowCount++;
  }

  /** As in Spark, all rows of a malformed line are malformed. */
  private void markMalformed(int firstRow) {
    int end = input.getBytes()[lineEnd - 1] == '\r' ? lineEnd - 1 : lineEnd;
    String line = new String(input.getBytes(), lineStart, end - lineStart, StandardCharsets.UTF_8);
    for (int row = firstRow; row < rowCount; row++) {
      input.markMalformed(row, line);
    }
  }
}
