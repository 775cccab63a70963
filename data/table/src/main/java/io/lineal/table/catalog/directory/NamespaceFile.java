package io.lineal.table.catalog.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.ChangeContext;
import io.lineal.table.iceberg.IcebergErrors;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The properties of a namespace in a warehouse directory. Each version names the change that wrote
 * it, so a repetition finds that change also after another job has undone it.
 */
final class NamespaceFile {
  /** Version 1 is the bare object of properties, which are all strings, or empty after a drop. */
  private static final int FORMAT_VERSION = 2;

  private static final TypeReference<TreeMap<String, String>> PROPERTIES = new TypeReference<>() {};

  /** {@code properties} is null after a drop. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Content(
      int formatVersion, @Nullable String changeId, @Nullable Map<String, String> properties) {}

  private final VersionedObject object;

  NamespaceFile(Store store, String namespaceUri) {
    this.object = new VersionedObject(store, Uris.resolveUri(namespaceUri, "_namespace"));
  }

  /** Returns null if no job has created the namespace, or one has dropped it. */
  @Nullable Map<String, String> readProperties() {
    return parseContent(object.readVersion().text()).properties();
  }

  boolean hasChange(ChangeContext context) {
    return object
        .streamVersions()
        .anyMatch(version -> formatId(context).equals(parseContent(version.text()).changeId()));
  }

  /**
   * Writes a version also if the properties stay the same, as the evidence of the change. The drop
   * of another engine's namespace writes none, because its directory must vanish for that engine.
   */
  void updateProperties(
      ChangeContext context, UnaryOperator<@Nullable Map<String, String>> update) {
    object.updateText(
        context,
        text -> {
          Map<String, String> properties = update.apply(parseContent(text).properties());
          return text == null && properties == null
              ? null
              : formatContent(formatId(context), properties);
        });
  }

  void createIfMissing(ChangeContext context) {
    object.updateText(
        context,
        text -> parseContent(text).properties() != null ? text : formatContent(null, Map.of()));
  }

  private static String formatId(ChangeContext context) {
    return context.jobId() + "/" + context.changeIndex();
  }

  private static String formatContent(
      @Nullable String changeId, @Nullable Map<String, String> properties) {
    return Serialization.JSON
        .valueToTree(new Content(FORMAT_VERSION, changeId, properties))
        .toString();
  }

  private Content parseContent(@Nullable String text) {
    if (text == null) {
      return new Content(1, null, null);
    }
    JsonNode json =
        IcebergErrors.translateErrors(object.prefixUri(), () -> Serialization.JSON.readTree(text));
    JsonNode version = json.path("format_version");
    if (version.isInt() && version.intValue() != FORMAT_VERSION) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "%s has format version %s; use the later release that wrote it"
              .formatted(object.prefixUri(), version));
    }
    return IcebergErrors.translateErrors(
        object.prefixUri(),
        () ->
            version.isInt()
                ? Serialization.JSON.treeToValue(json, Content.class)
                : new Content(1, null, Serialization.JSON.readValue(text, PROPERTIES)));
  }
}
