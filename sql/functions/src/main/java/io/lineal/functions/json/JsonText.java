package io.lineal.functions.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.core.json.UTF8StreamJsonParser;
import io.lineal.functions.kernel.Slice;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Parses documents with Jackson, configured as Spark configures it. */
enum JsonText {
  /** For every function except {@code from_json}. */
  LOOKUP(JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS),
  CONVERSION(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS);

  /** Consumes the value at the parser's current token. */
  interface Converter {
    @Nullable Object convertValue(JsonParser parser) throws IOException;
  }

  @SuppressWarnings("ImmutableEnumChecker") // A factory is thread-safe once it is configured.
  private final JsonFactory factory;

  JsonText(JsonReadFeature extension) {
    factory = createFactory(extension);
  }

  /**
   * Returns null for a blank document. Spark parses characters, which takes twice as long and gives
   * another result only after an error, such as invalid UTF-8; only then is it done here.
   */
  @Nullable Object convertDocument(Slice document, Converter converter) throws IOException {
    try (JsonParser parser =
        factory.createParser(document.bytes, document.start, document.getLength())) {
      return parser.nextToken() == null ? null : converter.convertValue(parser);
    } catch (IOException errorInBytes) {
      try (JsonParser parser = factory.createParser(document.toString())) {
        return parser.nextToken() == null ? null : converter.convertValue(parser);
      }
    }
  }

  /** Returns whether {@link #convertDocument} parses the document again if this parser fails. */
  static boolean isFirstAttempt(JsonParser parser) {
    return parser instanceof UTF8StreamJsonParser;
  }

  /** Consumes the current value and returns its compact text. */
  static String copyValue(JsonParser parser, boolean escapesSurrogates) throws IOException {
    // Only the generator of bytes escapes surrogates.
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    StringWriter text = new StringWriter();
    try (JsonGenerator generator =
        escapesSurrogates
            ? LOOKUP.factory.createGenerator(bytes)
            : LOOKUP.factory.createGenerator(text)) {
      generator.copyCurrentStructure(parser);
    }
    return escapesSurrogates ? bytes.toString(StandardCharsets.UTF_8) : text.toString();
  }

  private static JsonFactory createFactory(JsonReadFeature extension) {
    return JsonFactory.builder()
        .enable(JsonReadFeature.ALLOW_SINGLE_QUOTES, extension)
        .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
        .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
        .disable(JsonFactory.Feature.CHARSET_DETECTION)
        // The symbol table is shared, so its overflow would make a result depend on other rows.
        .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
        .streamReadConstraints(
            StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
        .build();
  }
}
