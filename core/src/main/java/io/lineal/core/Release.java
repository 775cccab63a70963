package io.lineal.core;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** Identifies this build. */
public final class Release {
  /** The Maven project's version, which the build writes into a resource. */
  public static final String VERSION = readVersion();

  private Release() {}

  private static String readVersion() {
    try (InputStream input =
        Objects.requireNonNull(Release.class.getResourceAsStream("version.txt"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
