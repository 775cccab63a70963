package io.lineal.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.TimeZone;
import javax.crypto.Cipher;
import org.junit.jupiter.api.Test;

class FileInitializersTest {
  /** Uses time zones, hashes and ciphers for the first time, without a free descriptor. */
  static final class ExhaustedProcess {
    private ExhaustedProcess() {}

    static void main() throws Exception {
      FileInitializers.initializeLibraries();
      List<FileInputStream> streams = new ArrayList<>();
      try {
        while (true) {
          streams.add(new FileInputStream("/dev/null"));
        }
      } catch (FileNotFoundException e) {
        System.out.println(Instant.EPOCH.atZone(ZoneId.of("Asia/Tokyo")).getOffset());
        System.out.println(TimeZone.getTimeZone("Asia/Tokyo").getRawOffset());
        System.out.println(MessageDigest.getInstance("MD5").getDigestLength());
        System.out.println(Cipher.getInstance("AES/GCM/NoPadding").getBlockSize());
      }
      streams.getFirst().close();
    }
  }

  @Test
  void librariesWorkWithoutFreeDescriptors() throws Exception {
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 1024 && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                ExhaustedProcess.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8).lines())
        .endsWith("+09:00", "32400000", "16", "16");
    assertThat(process.waitFor()).isZero();
  }
}
