package io.lineal.cli.launch;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A local coordinator's token, in a private file per URL so that its owner's commands find it. */
public record LocalCredentials(List<String> urls, String token) {
  public static @Nullable LocalCredentials findCredentials(String url) {
    return LocalFiles.readJson(getFile(url), LocalCredentials.class);
  }

  /** Returns the credentials of the first of {@code urls} that has any. */
  public static Optional<LocalCredentials> findAnyCredentials(List<String> urls) {
    return urls.stream()
        .map(LocalCredentials::findCredentials)
        .filter(Objects::nonNull)
        .findFirst();
  }

  public void saveCredentials() throws IOException {
    for (String url : urls) {
      LocalFiles.writePrivateJson(getFile(url), this);
    }
  }

  public static void deleteCredentials(String url) {
    try {
      Files.deleteIfExists(getFile(url));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path getFile(String url) {
    String canonicalUrl = url.replace("//localhost:", "//127.0.0.1:").replaceFirst("/+$", "");
    return UserSecrets.getDirectory()
        .resolve(URLEncoder.encode(canonicalUrl, StandardCharsets.UTF_8));
  }

  @Override
  public String toString() {
    return "LocalCredentials" + urls;
  }
}
