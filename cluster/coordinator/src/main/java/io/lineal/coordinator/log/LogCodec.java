package io.lineal.coordinator.log;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.core.util.JsonParserSequence;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.util.ByteBufferBackedOutputStream;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import io.lineal.core.Heap;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.log.LogPayload;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The payload of a log entry or snapshot: a version byte, then the records in Smile. */
public final class LogCodec {
  private LogCodec() {}

  /** Measures first, since a buffer that grows takes up to three times the payload's size. */
  public static byte[] encodeRecords(List<LogRecord> records) {
    return encodeRecords(records, measureRecords(records));
  }

  public static long measureRecords(List<LogRecord> records) {
    return 1 + Serialization.measureBinarySize(new RecordArray(records));
  }

  static byte[] encodeRecords(List<LogRecord> records, long measuredSize) {
    ByteBuffer payload = ByteBuffer.allocate(Math.toIntExact(measuredSize));
    payload.put((byte) LogRecord.FORMAT_VERSION);
    try {
      Serialization.BINARY.writeValue(
          new ByteBufferBackedOutputStream(payload), new RecordArray(records));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return payload.array();
  }

  public static List<LogRecord> decodeRecords(LogPayload payload) {
    List<LogRecord> records = new ArrayList<>();
    decodeRecords(payload, records::add, _ -> {});
    return records;
  }

  /**
   * Holds one record at a time, and not the payload.
   *
   * @param outdatedJobListener is called after the records that replace an earlier release's submit
   */
  public static void decodeRecords(
      LogPayload payload,
      Consumer<LogRecord> recordConsumer,
      Consumer<OutdatedJob> outdatedJobListener) {
    try {
      int nextIndex = 0;
      while (nextIndex >= 0) {
        nextIndex = decodeRecordsFrom(payload, nextIndex, recordConsumer, outdatedJobListener);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Passes on the records from {@code firstIndex} up to the first one that cannot be loaded, for
   * which it passes an outline. Returns the index after that one, or -1 at the payload's end.
   */
  private static int decodeRecordsFrom(
      LogPayload payload,
      int firstIndex,
      Consumer<LogRecord> recordConsumer,
      Consumer<OutdatedJob> outdatedJobListener)
      throws IOException {
    InputStream stream = payload.openStream();
    boolean isOutdated = readVersion(stream) < LogRecord.OLDEST_RESUMABLE_VERSION;
    try (JsonParser parser = openParser(stream, firstIndex)) {
      for (int index = firstIndex; parser.nextToken() != JsonToken.END_ARRAY; index++) {
        JsonParser recordParser = new HeapLimitedParser(parser);
        if (isOutdated) {
          TokenBuffer start = readType(parser);
          String type = parser.getText();
          JsonParser wholeRecord = joinParsers(start, parser);
          if (JobOutline.EXECUTION_RECORD_TYPES.contains(type)) {
            wholeRecord.skipChildren();
            continue;
          }
          if (type.equals("JobSubmitted")) {
            OutdatedJob job = JobOutline.readOutdatedJob(wholeRecord);
            job.records().forEach(recordConsumer);
            outdatedJobListener.accept(job);
            continue;
          }
          recordParser = wholeRecord;
        }
        LogRecord record;
        try {
          record = Serialization.BINARY.readValue(recordParser, LogRecord.class);
        } catch (IOException | LinealException e) {
          rethrowReadFailure(e);
          InputStream outlineStream = payload.openStream();
          readVersion(outlineStream);
          try (JsonParser outlineParser = openParser(outlineStream, index)) {
            outlineParser.nextToken();
            JobOutline.readRecords(outlineParser, e).forEach(recordConsumer);
          }
          return index + 1;
        }
        recordConsumer.accept(record);
      }
    }
    return -1;
  }

  /** A failure of the store says nothing about the plan, which must not be discarded for it. */
  private static void rethrowReadFailure(Exception failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof LinealException known
          && (known instanceof ObjectChangedException
              || known.getCode() == ErrorCode.STORE_UNAVAILABLE
              || known.getCode() == ErrorCode.ACCESS_DENIED)) {
        throw known;
      }
    }
  }

  /** Advances to the value of a record's first field, its type, and returns the tokens so far. */
  private static TokenBuffer readType(JsonParser parser) throws IOException {
    TokenBuffer start = new TokenBuffer(parser);
    start.writeStartObject();
    start.writeStringField(parser.nextFieldName(), parser.nextTextValue());
    return start;
  }

  private static JsonParser joinParsers(TokenBuffer start, JsonParser rest) throws IOException {
    JsonParser joined = JsonParserSequence.createFlattened(false, start.asParser(rest), rest);
    joined.nextToken();
    return joined;
  }

  private static int readVersion(InputStream stream) throws IOException {
    int version = stream.read();
    if (version < 1 || version > LogRecord.FORMAT_VERSION) {
      throw new LinealException(
          ErrorCode.STORE_UNSUPPORTED,
          "The job log has format version %d, expected at most %d; run the Lineal version that wrote it"
              .formatted(version, LogRecord.FORMAT_VERSION));
    }
    return version;
  }

  /** Smile refers back to earlier names, so a parser cannot start in the middle. */
  private static JsonParser openParser(InputStream stream, int skippedRecordCount)
      throws IOException {
    JsonParser parser = Serialization.BINARY.createParser(stream);
    parser.nextToken();
    for (int index = 0; index < skippedRecordCount; index++) {
      parser.nextToken();
      parser.skipChildren();
    }
    return parser;
  }

  /** Writes each record in a call of its own, as it is read, so that none refers to another. */
  private static final class RecordArray extends JsonSerializable.Base {
    private final List<LogRecord> records;

    RecordArray(List<LogRecord> records) {
      this.records = records;
    }

    @Override
    public void serialize(JsonGenerator generator, SerializerProvider provider) throws IOException {
      generator.writeStartArray();
      for (LogRecord record : records) {
        Serialization.BINARY.writeValue(generator, record);
      }
      generator.writeEndArray();
    }

    @Override
    public void serializeWithType(
        JsonGenerator generator, SerializerProvider provider, TypeSerializer typeSerializer)
        throws IOException {
      serialize(generator, provider);
    }
  }

  /** Refuses a record before its objects exhaust the heap, which would end the process. */
  private static final class HeapLimitedParser extends JsonParserDelegate {
    /** A record with fewer tokens is never refused. */
    private static final int CHECK_INTERVAL_TOKEN_COUNT = 1 << 16;

    private static final long MIN_AVAILABLE_BYTES = Runtime.getRuntime().maxMemory() / 10;

    /** A leader encodes a plan again, for workers, and twice for a snapshot. */
    private static final int ENCODING_FACTOR = 3;

    private final long startOffset;
    private long tokenCount;

    HeapLimitedParser(JsonParser parser) {
      super(parser);
      startOffset = parser.currentLocation().getByteOffset();
    }

    @Override
    public JsonToken nextToken() throws IOException {
      if (++tokenCount % CHECK_INTERVAL_TOKEN_COUNT == 0) {
        long readBytes = currentLocation().getByteOffset() - startOffset;
        if (!Heap.hasAvailableBytes(MIN_AVAILABLE_BYTES + ENCODING_FACTOR * readBytes)) {
          throw new LinealException(
              ErrorCode.OUT_OF_MEMORY,
              "it does not fit into the coordinator's heap of %d MiB"
                  .formatted(Runtime.getRuntime().maxMemory() >> 20));
        }
      }
      return super.nextToken();
    }
  }
}
