package io.lineal.format;

import static io.lineal.format.TestFiles.*;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GzipMemberTest {
  @Test
  void readsAnyNumberOfEmptyMembers(@TempDir Path directory) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    content.write(compressText("id,amount\n1,10\n"));
    byte[] emptyMember = compressText("");
    for (int i = 0; i < 200_000; i++) {
      content.write(emptyMember);
    }
    content.write(compressText("2,20\n"));

    assertThat(readRows(planScan(writeBytes(directory.resolve("a.csv.gz"), content.toByteArray()))))
        .containsExactly(List.of(1L, 10L), List.of(2L, 20L));
  }

  private static byte[] compressText(String text) throws IOException {
    ByteArrayOutputStream member = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(member)) {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
    return member.toByteArray();
  }
}
