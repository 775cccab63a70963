package io.lineal.shuffle.transport.network;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.format.Selection;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * The bytes of a {@link ShuffleRequest}. A worker sends and receives the id of every segment of a
 * stage, mostly before the JIT compiler has seen the code, so reflection would cost more than the
 * slices of a small shuffle. See journal/exchange-overhead.md.
 */
final class RequestCodec {
  private static final int READ_SLICES = 1;
  private static final int RELAY_SLICES = 2;
  private static final int COPY_SEGMENTS = 3;
  private static final int COPY_OR_REDIRECT = 4;

  private RequestCodec() {}

  static byte[] encodeRequest(ShuffleRequest request) {
    ByteWriter output = new ByteWriter();
    writeString(request.workerId(), output);
    writeSegments(request.segments(), output);
    switch (request) {
      case ShuffleRequest.ReadSlices read -> {
        output.writeByte(READ_SLICES);
        writeSelection(read.selection(), output);
      }
      case ShuffleRequest.RelaySlices read -> {
        output.writeByte(RELAY_SLICES);
        writeSelection(read.selection(), output);
      }
      case ShuffleRequest.CopySegments copy -> {
        WorkerAddress requester = copy.requester();
        output.writeByte(requester == null ? COPY_SEGMENTS : COPY_OR_REDIRECT);
        if (requester != null) {
          writeString(requester.workerId(), output);
          writeString(requester.host(), output);
          output.writeVarLong(requester.port());
        }
      }
    }
    return output.toByteArray();
  }

  static ShuffleRequest decodeRequest(byte[] bytes) throws ProtocolException {
    ByteReader input = new ByteReader(bytes, 0);
    try {
      String workerId = readString(input);
      List<BatchId> ids = readSegments(input);
      int kind = input.readByte();
      return switch (kind) {
        case READ_SLICES -> new ShuffleRequest.ReadSlices(workerId, ids, readSelection(input));
        case RELAY_SLICES -> new ShuffleRequest.RelaySlices(workerId, ids, readSelection(input));
        case COPY_SEGMENTS -> new ShuffleRequest.CopySegments(workerId, ids, null);
        case COPY_OR_REDIRECT ->
            new ShuffleRequest.CopySegments(
                workerId,
                ids,
                new WorkerAddress(readString(input), readString(input), input.readVarInt()));
        default -> throw new ProtocolException("Unknown kind " + kind + " of a shuffle request");
      };
    } catch (IndexOutOfBoundsException e) {
      throw new ProtocolException("A shuffle request of " + bytes.length + " bytes is truncated");
    }
  }

  /** The sequence numbers of one stage are close together, so only their differences are sent. */
  private static void writeSegments(List<BatchId> ids, ByteWriter output) {
    StageAttempt stage = ids.getFirst().stage();
    writeString(stage.jobId(), output);
    output.writeVarLong(stage.stageId());
    output.writeVarLong(stage.attempt());
    output.writeVarLong(ids.size());
    long previousSequence = 0;
    for (BatchId id : ids) {
      if (!id.stage().equals(stage)) {
        throw new IllegalArgumentException("Segment " + id + " is not of the request's " + stage);
      }
      long difference = id.executionId().sequence() - previousSequence;
      previousSequence = id.executionId().sequence();
      output.writeVarLong(id.executionId().epoch());
      output.writeVarLong((difference << 1) ^ (difference >> 63));
      output.writeVarLong(id.tasks().start());
      output.writeVarLong(id.tasks().getTaskCount());
    }
  }

  private static List<BatchId> readSegments(ByteReader input) {
    StageAttempt stage =
        new StageAttempt(readString(input), input.readVarInt(), input.readVarInt());
    List<BatchId> ids = new ArrayList<>();
    long sequence = 0;
    for (int count = input.readVarInt(); count > 0; count--) {
      long epoch = input.readVarLong();
      long zigzag = input.readVarLong();
      sequence += (zigzag >>> 1) ^ -(zigzag & 1);
      int start = input.readVarInt();
      TaskRange tasks = new TaskRange(start, start + input.readVarInt());
      ids.add(new BatchId(stage, new ExecutionId(epoch, sequence), tasks));
    }
    return ids;
  }

  private static void writeSelection(Selection selection, ByteWriter output) {
    output.writeVarLong(selection.partitions().start());
    output.writeVarLong(selection.partitions().end());
    output.writeVarLong(selection.columns().size());
    for (int column : selection.columns()) {
      output.writeVarLong(column);
    }
  }

  private static Selection readSelection(ByteReader input) {
    TaskRange partitions = new TaskRange(input.readVarInt(), input.readVarInt());
    List<Integer> columns = new ArrayList<>();
    for (int count = input.readVarInt(); count > 0; count--) {
      columns.add(input.readVarInt());
    }
    return new Selection(partitions, columns);
  }

  private static void writeString(String text, ByteWriter output) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    output.writeVarLong(bytes.length);
    output.writeBytes(bytes, 0, bytes.length);
  }

  private static String readString(ByteReader input) {
    int length = input.readVarInt();
    return new String(input.getBytes(), input.skipBytes(length), length, StandardCharsets.UTF_8);
  }
}
