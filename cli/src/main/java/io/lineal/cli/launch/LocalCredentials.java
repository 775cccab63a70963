package io.lineal.cli.launch;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A local cluster's token, in a private file per URL so that its owner's commands find it. */
public record LocalCredentials(List<String> urls, String token) {
  public static @Nullable LocalCredentials findCredentials(String url) {
    return LocalFiles.readJson(getFile(url), LocalCredentials.class);
  }

  void saveCredentials() throws IOException {
    for (String url : urls) {
      LocalFiles.writePrivateJson(getFile(url), this);
    }
  }

  static void deleteCredentials(String url) throws IOException {
    Files.deleteIfExists(getFile(url));
  }

  private static Path getFile(String url) {
    String stateHome =
        System.getenv()
            .getOrDefault("XDG_STATE_HOME", System.getProperty("user.home") + "/.local/state");
    String canonicalUrl = url.replace("//localhost:", "//127.0.0.1:").replaceFirst("/+$", "");
    return Path.of(stateHome, "lineal", URLEncoder.encode(canonicalUrl, StandardCharsets.UTF_8));
  }

  @Override
  public String toString() {
    return "LocalCredentials" + urls;
  }
}
