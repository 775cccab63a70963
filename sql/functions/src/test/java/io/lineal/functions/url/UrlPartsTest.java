package io.lineal.functions.url;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.functions.kernel.Slice;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class UrlPartsTest {
  private static final List<String> PIECES =
      List.of(
          "a", "b.c", "x1", ".", "-", "9", ":", ":80", "/", "/p", "?", "k=v", "&", "#", "%2f", "%",
          "@", "_", " ", "[", "é");

  @Test
  void scannerAgreesWithJavaNetUri() {
    Random random = new Random(2);
    UrlParts parts = new UrlParts();
    for (int i = 0; i < 20_000; i++) {
      String url =
          List.of("http://", "https://h", "/", "").get(i % 4)
              + random
                  .ints(random.nextInt(6), 0, PIECES.size())
                  .mapToObj(PIECES::get)
                  .collect(Collectors.joining());
      for (String part :
          List.of("HOST", "PATH", "QUERY", "REF", "PROTOCOL", "FILE", "AUTHORITY", "USERINFO")) {
        Slice text = Slice.wrapBytes(url.getBytes(StandardCharsets.UTF_8));
        assertThat(getOutcome(() -> parts.selectPart(text, part) ? text.toString() : null))
            .as("%s of %s", part, url)
            .isEqualTo(getOutcome(() -> UrlParts.findPart(url, part)));
      }
    }
  }

  private static String getOutcome(Supplier<String> parser) {
    try {
      return parser.get();
    } catch (RuntimeException e) {
      return e.toString();
    }
  }
}
