package io.lineal.table.catalog.directory;

import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.NumberedObjects;
import io.lineal.storage.Store;
import io.lineal.table.catalog.ChangeContext;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A small value, which changes by creating the next {@code PREFIX.vN.json} with put-if-absent. An
 * empty version deletes the value. No version is ever removed, so a delayed request cannot undo a
 * later change.
 */
record VersionedObject(Store store, String prefixUri) {
  /** {@code text} is null if the value is deleted, or if {@code number} is 0. */
  record Version(long number, @Nullable String text) {}

  Version readVersion() {
    return readVersion(NumberedObjects.findLastNumber(store, this::formatUri, 0));
  }

  /** Reads the versions as they are consumed, the latest first. */
  Stream<Version> streamVersions() {
    return Stream.iterate(
        readVersion(),
        version -> version.number() > 0,
        version -> readVersion(version.number() - 1));
  }

  private Version readVersion(long number) {
    byte[] content = number == 0 ? null : store.readObject(formatUri(number));
    return new Version(
        number,
        content == null || content.length == 0
            ? null
            : new String(content, StandardCharsets.UTF_8));
  }

  /** Returns false if another writer has replaced {@code base}. */
  private boolean tryReplace(ChangeContext context, Version base, @Nullable String text) {
    // Checked after the read: a successor that applies the change later takes this very version.
    context.leadershipCheck().run();
    return ConditionalWrites.claimKey(
        store,
        formatUri(base.number() + 1),
        Objects.requireNonNullElse(text, "").getBytes(StandardCharsets.UTF_8));
  }

  /** Repeats {@code update}, which may throw, until no other writer intervenes. */
  void updateText(ChangeContext context, UnaryOperator<@Nullable String> update) {
    Version base;
    String text;
    do {
      base = readVersion();
      text = update.apply(base.text());
    } while (!Objects.equals(text, base.text()) && !tryReplace(context, base, text));
  }

  private String formatUri(long number) {
    return prefixUri + ".v" + number + ".json";
  }
}
