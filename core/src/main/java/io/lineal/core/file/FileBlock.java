package io.lineal.core.file;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.Field;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive files of a {@link FileList}, encoded in about a third of their objects' heap.
 *
 * <p>A file is its URI, size, version and one value per column. Each text is stored as the length
 * of the prefix that it shares with the same text of the previous file, and the remaining bytes.
 *
 * @param byteCount the sum of the files' sizes
 * @param columns the names and types of the files' partition values
 * @param deletes by the index of the file in this block
 */
@SuppressWarnings("ArrayRecordComponent")
public record FileBlock(
    int fileCount,
    long byteCount,
    List<Field> columns,
    byte[] content,
    Map<Integer, FileDeletes> deletes) {

  static FileBlock encodeFiles(List<InputFile> files) {
    Map<Field, TextCodec> columns = new LinkedHashMap<>();
    Map<String, Expression.Literal> previousValues = Map.of();
    for (InputFile file : files) {
      if (!file.partitionValues().equals(previousValues)) {
        previousValues = file.partitionValues();
        new TreeMap<>(previousValues)
            .forEach(
                (name, value) ->
                    columns.computeIfAbsent(new Field(name, value.type()), _ -> new TextCodec()));
      }
    }
    ByteWriter output = new ByteWriter();
    TextCodec uris = new TextCodec();
    TextCodec versions = new TextCodec();
    Map<Integer, FileDeletes> deletes = new TreeMap<>();
    long byteCount = 0;
    for (int index = 0; index < files.size(); index++) {
      InputFile file = files.get(index);
      uris.writeText(output, file.uri());
      output.writeVarLong(file.size());
      versions.writeText(output, file.version());
      boolean repeatsValues =
          index > 0 && file.partitionValues().equals(files.get(index - 1).partitionValues());
      output.writeByte(repeatsValues ? 1 : 0);
      if (!repeatsValues) {
        writeValues(output, columns, file.partitionValues());
      }
      if (file.deletes() != null) {
        deletes.put(index, file.deletes());
      }
      byteCount += file.size();
    }
    return new FileBlock(
        files.size(), byteCount, List.copyOf(columns.keySet()), output.toByteArray(), deletes);
  }

  /** Files of different partition specs have values for different columns. */
  private static void writeValues(
      ByteWriter output, Map<Field, TextCodec> columns, Map<String, Expression.Literal> values) {
    columns.forEach(
        (column, codec) -> {
          Expression.Literal value = values.get(column.name());
          if (value != null && value.type().equals(column.type())) {
            output.writeByte(1);
            codec.writeText(output, value.value());
          } else {
            output.writeByte(0);
          }
        });
  }

  /** Returns the files. Neighbors with equal partition values share one map. */
  public List<InputFile> decodeFiles() {
    ByteReader input = new ByteReader(content, 0);
    TextCodec uris = new TextCodec();
    TextCodec versions = new TextCodec();
    List<TextCodec> codecs = Stream.generate(TextCodec::new).limit(columns.size()).toList();
    List<InputFile> files = new ArrayList<>(fileCount);
    Map<String, Expression.Literal> values = Map.of();
    for (int index = 0; index < fileCount; index++) {
      String uri = Objects.requireNonNull(uris.readText(input));
      long size = input.readVarLong();
      String version = versions.readText(input);
      if (input.readByte() == 0) {
        values = readValues(input, codecs);
      }
      files.add(new InputFile(uri, size, version, values, deletes.get(index)));
    }
    return files;
  }

  private Map<String, Expression.Literal> readValues(ByteReader input, List<TextCodec> codecs) {
    Map<String, Expression.Literal> values = new HashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      Field column = columns.get(index);
      if (input.readByte() == 1) {
        values.put(
            column.name(),
            new Expression.Literal(codecs.get(index).readText(input), column.type()));
      }
    }
    return Map.copyOf(values);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FileBlock block
        && Arrays.equals(content, block.content)
        && columns.equals(block.columns)
        && deletes.equals(block.deletes);
  }

  @Override
  public int hashCode() {
    return Objects.hash(fileCount, byteCount, content.length);
  }

  /** Writes or reads one sequence of nullable texts. */
  private static final class TextCodec {
    private byte[] previous = new byte[0];

    void writeText(ByteWriter output, @Nullable String text) {
      if (text == null) {
        output.writeVarLong(0);
        return;
      }
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      int mismatchIndex = Arrays.mismatch(previous, bytes);
      int prefixLength = mismatchIndex < 0 ? bytes.length : mismatchIndex;
      output.writeVarLong(bytes.length + 1L);
      output.writeVarLong(prefixLength);
      output.writeBytes(bytes, prefixLength, bytes.length - prefixLength);
      previous = bytes;
    }

    @Nullable String readText(ByteReader input) {
      int length = input.readVarInt() - 1;
      if (length < 0) {
        return null;
      }
      int prefixLength = input.readVarInt();
      int suffixLength = length - prefixLength;
      previous = Arrays.copyOf(previous, length);
      System.arraycopy(
          input.getBytes(), input.skipBytes(suffixLength), previous, prefixLength, suffixLength);
      return new String(previous, StandardCharsets.UTF_8);
    }
  }
}
