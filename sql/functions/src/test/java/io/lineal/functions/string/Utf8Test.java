package io.lineal.functions.string;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.functions.kernel.Slice;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Compares the word-at-a-time searches with String methods, at every alignment. */
class Utf8Test {
  private final Random random = new Random(11);

  @Test
  void searchesMatchStringMethods() {
    for (int i = 0; i < 50_000; i++) {
      String text = generateText(40, "aab`é€\u0001");
      String pattern = generateText(4, "aab`é");
      Slice slice = embedText(text);
      int index = Utf8.findBytes(slice.bytes, slice.start, slice.end, embedText(pattern));
      assertThat(index < 0 ? -1 : Utf8.countCharacters(slice.bytes, slice.start, index))
          .as("%s in %s", pattern, text)
          .isEqualTo(text.indexOf(pattern));
      int count = random.nextInt(45);
      slice.start = Utf8.skipCharacters(slice.bytes, slice.start, slice.end, count);
      assertThat(slice.toString()).isEqualTo(text.substring(Math.min(count, text.length())));
    }
  }

  @Test
  void likeMatchesTheEquivalentRegularExpression() {
    for (int i = 0; i < 50_000; i++) {
      String text = generateText(14, "aabé");
      String pattern = generateText(7, i % 2 == 0 ? "abé%%" : "abé%%_");
      assertThat(new LikePattern(pattern, "\\").matchesText(embedText(text)))
          .as("%s LIKE %s", text, pattern)
          .isEqualTo(text.matches(pattern.replace("_", ".").replace("%", ".*")));
    }
  }

  private String generateText(int lengthLimit, String alphabet) {
    int characterCount = random.nextBoolean() ? alphabet.length() : 3;
    return random
        .ints(random.nextInt(lengthLimit), 0, characterCount)
        .mapToObj(i -> alphabet.substring(i, i + 1))
        .collect(Collectors.joining());
  }

  private Slice embedText(String text) {
    int start = random.nextInt(9);
    int padding = random.nextInt(12);
    byte[] bytes =
        ("a".repeat(start) + text + "a".repeat(padding)).getBytes(StandardCharsets.UTF_8);
    return new Slice().setRange(bytes, start, bytes.length - padding);
  }
}
