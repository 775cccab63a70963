package io.lineal.coordinator.common;

import com.fasterxml.jackson.databind.DeserializationFeature;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records as JSON objects in the store. */
public final class StoredJson {
  public static final String SUFFIX = ".json";

  private StoredJson() {}

  /** Distinguishes objects from the temporary files of interrupted writes. */
  public static boolean isJsonObject(String uri) {
    return uri.endsWith(SUFFIX);
  }

  public static void writeObject(Store store, String uri, Object value) {
    store.putObject(uri, List.of(ByteBuffer.wrap(encodeObject(value))));
  }

  public static byte[] encodeObject(Object value) {
    try {
      return Serialization.JSON.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static <T> @Nullable T readObject(Store store, String uri, Class<T> type) {
    byte[] content = store.readObject(uri);
    return content == null ? null : decodeObject(uri, content, type);
  }

  public static <T> T decodeObject(String uri, byte[] content, Class<T> type) {
    try {
      return Serialization.JSON
          .readerFor(type)
          .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .readValue(content);
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "%s is not a valid %s; delete it".formatted(uri, type.getSimpleName()),
          e);
    }
  }
}
