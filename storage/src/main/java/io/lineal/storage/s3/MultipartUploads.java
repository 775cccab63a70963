package io.lineal.storage.s3;

import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store.PendingWrite;
import io.lineal.storage.StoreMetrics.Operation;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CopyPartResult;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Pending writes as uploads of one part, since a store either completes or aborts an upload. The id
 * of a write is the part's ETag, a space, and the upload id.
 */
final class MultipartUploads {
  private interface PartRequest {
    @Nullable String sendPart(S3Client client, String uploadId);
  }

  private final Function<S3Location, S3Client> clientFinder;
  private final S3Retrier retrier;

  MultipartUploads(Function<S3Location, S3Client> clientFinder, S3Retrier retrier) {
    this.clientFinder = clientFinder;
    this.retrier = retrier;
  }

  PendingWrite prepareWrite(S3Location target, byte[] content) {
    return prepareUpload(
        target,
        (client, uploadId) ->
            client
                .uploadPart(
                    request ->
                        request
                            .bucket(target.bucket())
                            .key(target.key())
                            .uploadId(uploadId)
                            .partNumber(1)
                            .contentMD5(Md5Utils.md5AsBase64(content)),
                    RequestBody.fromBytes(content))
                .eTag());
  }

  PendingWrite prepareCopy(S3Location source, S3Location target) {
    return prepareUpload(
        target,
        (client, uploadId) -> {
          CopyPartResult result =
              client
                  .uploadPartCopy(
                      request ->
                          request
                              .sourceBucket(source.bucket())
                              .sourceKey(source.key())
                              .destinationBucket(target.bucket())
                              .destinationKey(target.key())
                              .uploadId(uploadId)
                              .partNumber(1))
                  .copyPartResult();
          return result == null ? null : result.eTag();
        });
  }

  void completeWrite(S3Location target, String writeId) {
    String[] fields = writeId.split(" ", 2);
    CompletedPart part = CompletedPart.builder().partNumber(1).eTag(fields[0]).build();
    var _ =
        retrier.runRequest(
            Operation.WRITE,
            target,
            () -> {
              try {
                return requireField(
                    "ETag",
                    clientFinder
                        .apply(target)
                        .completeMultipartUpload(
                            request ->
                                request
                                    .bucket(target.bucket())
                                    .key(target.key())
                                    .uploadId(fields[1])
                                    .multipartUpload(upload -> upload.parts(part)))
                        .eTag());
              } catch (NoSuchUploadException _) {
                throw ObjectChangedException.createForMissingObject("The upload of " + target);
              }
            });
  }

  void revokeWrite(S3Location target, String writeId) {
    abortUpload(target, writeId.split(" ", 2)[1]);
  }

  private PendingWrite prepareUpload(S3Location target, PartRequest partRequest) {
    S3Client client = clientFinder.apply(target);
    String uploadId =
        retrier.runRequest(
            Operation.WRITE,
            target,
            () ->
                requireField(
                    "UploadId",
                    client
                        .createMultipartUpload(
                            request -> request.bucket(target.bucket()).key(target.key()))
                        .uploadId()));
    try {
      String tag =
          retrier.runRequest(
              Operation.WRITE,
              target,
              () -> requireField("ETag", partRequest.sendPart(client, uploadId)));
      return new PendingWrite(target.toString(), tag + " " + uploadId);
    } catch (RuntimeException e) {
      try {
        abortUpload(target, uploadId);
      } catch (RuntimeException abortFailure) {
        e.addSuppressed(abortFailure);
      }
      throw e;
    }
  }

  private void abortUpload(S3Location target, String uploadId) {
    var _ =
        retrier.runRequest(
            Operation.DELETE,
            target,
            () -> {
              try {
                int status =
                    clientFinder
                        .apply(target)
                        .abortMultipartUpload(
                            request ->
                                request
                                    .bucket(target.bucket())
                                    .key(target.key())
                                    .uploadId(uploadId))
                        .sdkHttpResponse()
                        .statusCode();
                if (status != 204) {
                  throw GatewayPageInterceptor.createException("status 204");
                }
                return true;
              } catch (NoSuchUploadException _) {
                return false;
              }
            });
  }

  private static String requireField(String name, @Nullable String value) {
    if (value == null) {
      throw GatewayPageInterceptor.createException(name);
    }
    return value;
  }
}
