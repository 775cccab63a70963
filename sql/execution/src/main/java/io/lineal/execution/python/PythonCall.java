package io.lineal.execution.python;

import io.lineal.core.Serialization;
import io.lineal.core.column.FloatNormalizer;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.execution.arrow.ArrowPageReader;
import io.lineal.execution.arrow.ArrowWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;

/** One call site's function in a process, which unpickles it once. */
final class PythonCall {
  /** The payload of {@link PythonProcess#DEFINE}. */
  record Definition(
      PythonFunction function,
      String codePath,
      List<String> modulePaths,
      String timeZone,
      int keyCount) {}

  private static final byte[] NO_BYTES = {};

  private final PythonProcess process;
  private final int id;
  private final String name;
  private final FloatNormalizer nans;
  private final ArrowWriter writer;
  private final List<DataType> resultTypes;
  private final Runnable progressListener;

  PythonCall(
      PythonProcess process,
      int id,
      Definition definition,
      List<DataType> inputTypes,
      List<DataType> resultTypes,
      Runnable progressListener) {
    this.process = process;
    this.id = id;
    this.resultTypes = resultTypes;
    this.progressListener = progressListener;
    name = definition.function().name();
    nans = FloatNormalizer.createForNans(inputTypes);
    writer =
        new ArrowWriter(
            IntStream.range(0, inputTypes.size())
                .mapToObj(i -> new Field("_" + i, inputTypes.get(i)))
                .toList(),
            definition.timeZone());
    try {
      process.sendMessage(
          PythonProcess.DEFINE, id, Serialization.JSON.writeValueAsBytes(definition));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    readReply();
  }

  PythonProcess.Message sendCommand(byte kind) {
    process.sendMessage(kind, id, NO_BYTES);
    return readReply();
  }

  PythonProcess.Message sendPage(Page page) {
    process.sendMessage(PythonProcess.INPUT, id, writer.encodePage(nans.normalizePage(page)));
    return readReply();
  }

  Page decodeResult(PythonProcess.Message message) {
    return ArrowPageReader.decodePage(message.payload(), resultTypes);
  }

  private PythonProcess.Message readReply() {
    while (true) {
      PythonProcess.Message message = process.readMessage(name);
      progressListener.run();
      if (message.kind() != PythonProcess.PROGRESS) {
        return message;
      }
    }
  }
}
