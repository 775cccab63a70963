package io.lineal.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.storage.s3.UploadHistory.Choice;
import org.junit.jupiter.api.Test;

class UploadHistoryTest {
  private static final long FILE_BYTES = 16 << 20;

  private final UploadHistory history = new UploadHistory();
  private long nowNanos;

  @Test
  void quickUploadPassesItsBusyServerToOneFile() {
    uploadFile(Choice.createForProbe(7, true), 1000);

    assertThat(history.findReusableServer(nowNanos)).hasValue(7);
    assertThat(history.claimServer(8, FILE_BYTES, nowNanos)).isNull();
    assertThat(history.claimServer(7, FILE_BYTES, nowNanos)).isNotNull();
    assertThat(history.claimServer(7, FILE_BYTES, nowNanos)).isNull();
  }

  @Test
  void idleOrSlowServerIsReusedOnlyForASmallObject() {
    uploadFile(Choice.createForProbe(1, false), 200);
    uploadFile(Choice.createForProbe(2, true), 300);

    assertThat(history.findReusableServer(nowNanos)).isEmpty();
    assertThat(history.claimServer(1, 8000, nowNanos)).isNotNull();
    assertThat(history.claimServer(2, 8000, nowNanos)).isNotNull();
    assertThat(history.claimServer(3, 8000, nowNanos)).isNull();
  }

  @Test
  void uploadSaysNothingAfterASecond() {
    uploadFile(Choice.createForProbe(7, true), 1000);
    nowNanos += 1_000_000_000;

    assertThat(history.claimServer(7, FILE_BYTES, nowNanos)).isNull();
    assertThat(history.claimServer(7, 8000, nowNanos)).isNull();
  }

  @Test
  void everySixthFileProbesAgain() {
    int fileCount = 0;
    for (Choice choice = Choice.createForProbe(7, true);
        choice != null && fileCount < 100;
        choice = history.claimServer(7, FILE_BYTES, nowNanos)) {
      uploadFile(choice, 1000);
      fileCount++;
    }

    assertThat(fileCount).isEqualTo(6);
  }

  private void uploadFile(Choice choice, long millis) {
    history.recordUpload(choice, FILE_BYTES, nowNanos, nowNanos + millis * 1_000_000);
    nowNanos += millis * 1_000_000;
  }
}
