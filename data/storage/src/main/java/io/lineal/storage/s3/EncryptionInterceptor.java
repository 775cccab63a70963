package io.lineal.storage.s3;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/** Requests server-side encryption in each write, which a bucket policy can require. */
final class EncryptionInterceptor implements ExecutionInterceptor {
  private final @Nullable String algorithm;
  private final @Nullable String keyId;

  EncryptionInterceptor(Map<String, String> environment) {
    algorithm = EnvironmentVariables.findValue(environment, "LINEAL_S3_ENCRYPTION");
    keyId = EnvironmentVariables.findValue(environment, "LINEAL_S3_KMS_KEY_ID");
    if (!Objects.toString(algorithm, "")
        .matches(keyId == null ? "|AES256|aws:kms(:dsse)?" : "aws:kms(:dsse)?")) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "LINEAL_S3_ENCRYPTION is '%s'; expected aws:kms, aws:kms:dsse or, without LINEAL_S3_KMS_KEY_ID, AES256"
              .formatted(Objects.toString(algorithm, "")));
    }
  }

  PutObjectRequest addEncryption(PutObjectRequest put) {
    return algorithm == null
        ? put
        : put.toBuilder().serverSideEncryption(algorithm).ssekmsKeyId(keyId).build();
  }

  @Override
  public SdkRequest modifyRequest(Context.ModifyRequest context, ExecutionAttributes attributes) {
    if (algorithm == null) {
      return context.request();
    }
    return switch (context.request()) {
      case PutObjectRequest put -> addEncryption(put);
      case CreateMultipartUploadRequest upload ->
          upload.toBuilder().serverSideEncryption(algorithm).ssekmsKeyId(keyId).build();
      case SdkRequest other -> other;
    };
  }
}
