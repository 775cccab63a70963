package io.lineal.functions.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import io.lineal.functions.kernel.Slice;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JsonScannerTest {
  private static final String DOCUMENT =
      "{\"a\": [1, -2.5e+3, true, null, {}], \"b\\n\": {\"c\": \"\\u00e9 x\", \"d\": [[]]}, \"e\": 0}";

  @Test
  void validatesMutatedDocumentsLikeJackson() {
    Random random = new Random(4);
    JsonFactory jackson = new JsonFactory();
    for (int i = 0; i < 20_000; i++) {
      StringBuilder text = new StringBuilder(DOCUMENT);
      int index = 1 + random.nextInt(text.length() - 1);
      text.replace(
          index,
          index + random.nextInt(3),
          random.nextBoolean()
              ? ""
              : String.valueOf("{}[],:\"\\0.e-u ".charAt(random.nextInt(14))));
      Slice bytes = Slice.wrapBytes(text.toString().getBytes(StandardCharsets.UTF_8));
      assertThat(new JsonScanner().resetText(bytes).skipValue())
          .as("%s", text)
          .isEqualTo(isValid(jackson, text.toString()));
    }
  }

  @Test
  void refusesExcessiveNesting() {
    Slice text =
        Slice.wrapBytes(
            ("[".repeat(100_000) + "]".repeat(100_000)).getBytes(StandardCharsets.UTF_8));
    assertThat(new JsonScanner().resetText(text).skipValue()).isFalse();
  }

  private static boolean isValid(JsonFactory jackson, String text) {
    try (JsonParser parser = jackson.createParser(text)) {
      parser.nextToken();
      parser.skipChildren();
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
