package io.lineal.format.json;

import io.lineal.core.column.Page;
import io.lineal.format.text.ByteSearch;
import io.lineal.format.text.RecordSource;
import io.lineal.format.text.TextInput;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the objects of a JSON file: one per line, or, in a file that cannot be split, the elements
 * of an array or objects that span lines.
 */
final class JsonRecords implements RecordSource {
  private static final ByteSearch LINE_ENDS = ByteSearch.createWithLineFeed('\n', '\n');

  private final TextInput input;
  private final Consumer<JsonScanner> objectReader;
  private final @Nullable TolerantLines tolerantLines;
  private final boolean isLineBased;
  private final JsonScanner scanner;
  private boolean isInArray;

  /** Creates a source that calls {@code objectReader} to consume each object. */
  JsonRecords(TextInput input, Consumer<JsonScanner> objectReader) {
    this(input, objectReader, null);
  }

  /** Creates a source that passes each line to {@code lines}, whatever the file starts with. */
  JsonRecords(TextInput input, TolerantLines lines) {
    this(input, _ -> {}, lines);
  }

  private JsonRecords(
      TextInput input, Consumer<JsonScanner> objectReader, @Nullable TolerantLines tolerantLines) {
    this.input = input;
    this.objectReader = objectReader;
    this.tolerantLines = tolerantLines;
    isLineBased = tolerantLines != null || hasSingleLineStart();
    scanner = new JsonScanner(input, !isLineBased);
  }

  @Override
  public boolean isSplittable() {
    return isLineBased && input.isSeekable();
  }

  @Override
  public void seekRecord(long offset) {
    input.seekTo(offset - 1);
    input.skipLine(LINE_ENDS);
  }

  @Override
  public int readRecords(long endOffset) {
    while (input.getOffset() < endOffset) {
      int start = input.getPosition();
      scanner.moveTo(start);
      int count = isLineBased ? readLines(input.clampOffset(endOffset)) : readDocuments();
      input.consumeText(scanner.getPosition());
      if (count > 0) {
        return count;
      }
      if (input.getPosition() == start && !input.readMore()) {
        if (isInArray) {
          throw input.createError(start, "the file ends before its array does");
        }
        break;
      }
    }
    return 0;
  }

  private int readLines(int end) {
    int completeEnd = input.getLimit();
    while (completeEnd > 0 && input.getBytes()[completeEnd - 1] != '\n') {
      completeEnd--;
    }
    int count = 0;
    while (scanner.getPosition() < Math.min(end, completeEnd) && count < Page.TARGET_ROW_COUNT) {
      if (tolerantLines != null) {
        count = tolerantLines.readLine(scanner, count);
      }
      while (scanner.peekToken() != '\n') {
        readObject(count++);
      }
      scanner.moveTo(scanner.getPosition() + 1);
    }
    return count;
  }

  private int readDocuments() {
    int count = 0;
    for (byte next = scanner.peekToken();
        scanner.getPosition() < input.getLimit() && count < Page.TARGET_ROW_COUNT;
        next = scanner.peekToken()) {
      if (isInArray ? next == ',' || next == ']' : next == '[') {
        isInArray = next != ']';
        scanner.moveTo(scanner.getPosition() + 1);
      } else if (next == '{' && findObjectEnd(scanner.getPosition()) < 0 && !input.isAtEnd()) {
        break;
      } else {
        readObject(count++);
      }
    }
    return count;
  }

  private void readObject(int recordIndex) {
    if (scanner.peekToken() != '{') {
      throw scanner.createSyntaxError("a JSON object");
    }
    input.markRecord(recordIndex, scanner.getPosition());
    objectReader.accept(scanner);
  }

  /**
   * Returns false if the file starts with an array, or with a brace that is alone on its line or
   * not closed on it.
   */
  private boolean hasSingleLineStart() {
    JsonScanner head = new JsonScanner(input, true);
    head.moveTo(input.getPosition());
    byte first = head.peekToken();
    if (first != '{') {
      return first != '[';
    }
    int lineEnd = LINE_ENDS.findNext(input.getBytes(), head.getPosition());
    int objectEnd = findObjectEnd(head.getPosition());
    // An object that the whole file does not close is a truncated line.
    return objectEnd < 0
        ? input.isAtEnd() || lineEnd - head.getPosition() > 2
        : objectEnd <= lineEnd;
  }

  /** Returns the index after the brace that closes the object, or -1 if it is not in the window. */
  private int findObjectEnd(int start) {
    byte[] bytes = input.getBytes();
    int depth = 0;
    byte quote = 0;
    for (int i = start; i < input.getLimit(); i++) {
      if (quote != 0) {
        quote = bytes[i] == quote ? 0 : quote;
        i += bytes[i] == '\\' ? 1 : 0;
      } else if (bytes[i] == '"' || (bytes[i] == '\'' && input.followsSpark())) {
        quote = bytes[i];
      } else if (bytes[i] == '{') {
        depth++;
      } else if (bytes[i] == '}' && --depth == 0) {
        return i + 1;
      }
    }
    return -1;
  }
}
