package io.lineal.core.message;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link SegmentSource} as one flat array: its flag, the worker's id, host and port or else null,
 * and five values per segment. Every worker decodes every segment of a job, and nested records
 * would take three reflective constructor calls each. See journal/exchange-overhead.md.
 */
final class SegmentSourceCodec {
  static final class Serializer extends JsonSerializer<SegmentSource> {
    @Override
    public void serialize(SegmentSource source, JsonGenerator output, SerializerProvider provider)
        throws IOException {
      output.writeStartArray();
      output.writeBoolean(source.producing());
      WorkerAddress worker = source.worker();
      if (worker == null) {
        output.writeNull();
      } else {
        output.writeString(worker.workerId());
        output.writeString(worker.host());
        output.writeNumber(worker.port());
      }
      for (SegmentSource.Segment segment : source.segments()) {
        output.writeNumber(segment.executionId().epoch());
        output.writeNumber(segment.executionId().sequence());
        output.writeNumber(segment.tasks().start());
        output.writeNumber(segment.tasks().getTaskCount());
        output.writeBoolean(segment.checkpointed());
      }
      output.writeEndArray();
    }
  }

  static final class Deserializer extends JsonDeserializer<SegmentSource> {
    @Override
    public SegmentSource deserialize(JsonParser input, DeserializationContext context)
        throws IOException {
      boolean producing = readBoolean(input);
      WorkerAddress worker =
          input.nextToken() == JsonToken.VALUE_NULL
              ? null
              : new WorkerAddress(input.getText(), input.nextTextValue(), readInt(input));
      List<SegmentSource.Segment> segments = new ArrayList<>();
      while (input.nextToken() != JsonToken.END_ARRAY) {
        ExecutionId executionId = new ExecutionId(input.getLongValue(), readLong(input));
        int start = readInt(input);
        TaskRange tasks = new TaskRange(start, start + readInt(input));
        segments.add(new SegmentSource.Segment(executionId, tasks, readBoolean(input)));
      }
      return new SegmentSource(worker, segments, producing);
    }

    private static boolean readBoolean(JsonParser input) throws IOException {
      input.nextToken();
      return input.getBooleanValue();
    }

    private static int readInt(JsonParser input) throws IOException {
      return Math.toIntExact(readLong(input));
    }

    private static long readLong(JsonParser input) throws IOException {
      input.nextToken();
      return input.getLongValue();
    }
  }

  private SegmentSourceCodec() {}
}
