package io.lineal.core.table;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DatabindContext;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes a file that an earlier scan of the same value has as its index among the files so far. A
 * plan's size then grows with the files of a table, and hardly with the number of its scans. The
 * indexes are those of one call of the mapper.
 */
final class SharedInputFiles {
  private final Map<InputFile, Integer> writtenIndexes = new HashMap<>();
  private final List<InputFile> readFiles = new ArrayList<>();

  private SharedInputFiles() {}

  private static SharedInputFiles getInstance(DatabindContext context) {
    if (context.getAttribute(SharedInputFiles.class) instanceof SharedInputFiles files) {
      return files;
    }
    SharedInputFiles files = new SharedInputFiles();
    context.setAttribute(SharedInputFiles.class, files);
    return files;
  }

  static final class Writer extends JsonSerializer<InputFile> {
    @Override
    public void serialize(InputFile file, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      Map<InputFile, Integer> indexes = getInstance(provider).writtenIndexes;
      Integer index = indexes.putIfAbsent(file, indexes.size());
      if (index == null) {
        provider.defaultSerializeValue(file, generator);
      } else {
        generator.writeNumber(index);
      }
    }
  }

  static final class Reader extends JsonDeserializer<InputFile> {
    @Override
    public InputFile deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      List<InputFile> files = getInstance(context).readFiles;
      if (parser.isExpectedNumberIntToken()) {
        return files.get(parser.getIntValue());
      }
      files.add(context.readValue(parser, InputFile.class));
      return files.getLast();
    }
  }
}
