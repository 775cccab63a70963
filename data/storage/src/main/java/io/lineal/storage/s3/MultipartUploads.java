package io.lineal.storage.s3;

import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.RangeReader;
import io.lineal.storage.Store;
import io.lineal.storage.Store.PendingWrite;
import io.lineal.storage.StoreMetrics.Operation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CopyPartResult;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Pending writes as uploads, since a store either completes or aborts an upload. The id of a write
 * is the comma-separated ETags of its parts, a space, and the upload id.
 */
final class MultipartUploads {
  /** S3 accepts 10,000 parts of at least 5 MiB each. */
  private static final int PART_BYTES = 8 << 20;

  /** Limits the parts that all transfers of the process hold in the heap. */
  private static final Semaphore PART_PERMITS = new Semaphore(8, true);

  private final Function<S3Location, S3Client> clientFinder;
  private final S3Retrier retrier;

  MultipartUploads(Function<S3Location, S3Client> clientFinder, S3Retrier retrier) {
    this.clientFinder = clientFinder;
    this.retrier = retrier;
  }

  PendingWrite prepareWrite(S3Location target, byte[] content) {
    return prepareUpload(target, uploadId -> List.of(uploadPart(target, uploadId, 1, content)));
  }

  /** Copies {@code source} through this process, one part at a time. */
  PendingWrite prepareTransfer(RangeReader reader, Store.ObjectInfo source, S3Location target) {
    return prepareUpload(
        target,
        uploadId -> {
          List<String> tags = new ArrayList<>();
          for (long offset = 0; offset < source.size() || tags.isEmpty(); offset += PART_BYTES) {
            PART_PERMITS.acquireUninterruptibly();
            try {
              byte[] part = new byte[(int) Math.min(PART_BYTES, source.size() - offset)];
              reader.readRange(source.uri(), source.version(), offset, ByteBuffer.wrap(part));
              tags.add(uploadPart(target, uploadId, tags.size() + 1, part));
            } finally {
              PART_PERMITS.release();
            }
          }
          return tags;
        });
  }

  private String uploadPart(S3Location target, String uploadId, int partNumber, byte[] content) {
    return retrier.runRequest(
        Operation.WRITE,
        target,
        () ->
            requireField(
                "ETag",
                clientFinder
                    .apply(target)
                    .uploadPart(
                        request ->
                            request
                                .bucket(target.bucket())
                                .key(target.key())
                                .uploadId(uploadId)
                                .partNumber(partNumber)
                                .contentMD5(Md5Utils.md5AsBase64(content)),
                        RequestBody.fromBytes(content))
                    .eTag()));
  }

  PendingWrite prepareCopy(S3Location source, S3Location target) {
    return prepareUpload(target, uploadId -> List.of(copyPart(source, target, uploadId)));
  }

  private String copyPart(S3Location source, S3Location target, String uploadId) {
    return retrier.runRequest(
        Operation.WRITE,
        target,
        () -> {
          CopyPartResult result =
              clientFinder
                  .apply(target)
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
          return requireField("ETag", result == null ? null : result.eTag());
        });
  }

  void completeWrite(S3Location target, String writeId) {
    String[] fields = writeId.split(" ", 2);
    List<CompletedPart> parts = new ArrayList<>();
    for (String tag : fields[0].split(",", -1)) {
      parts.add(CompletedPart.builder().partNumber(parts.size() + 1).eTag(tag).build());
    }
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
                                    .multipartUpload(upload -> upload.parts(parts)))
                        .eTag());
              } catch (NoSuchUploadException _) {
                throw ObjectChangedException.createForMissingObject("The upload of " + target);
              } catch (S3Exception e) {
                // With KMS, a delayed copy of a part's request gives the part another ETag.
                if (S3Retrier.getErrorCode(e).equals("InvalidPart")) {
                  throw ObjectChangedException.createForMissingObject("A part of " + target);
                }
                throw e;
              }
            });
  }

  void revokeWrite(S3Location target, String writeId) {
    abortUpload(target, writeId.split(" ", 2)[1]);
  }

  /** {@code partWriter} gets the upload id, and returns the ETags of the parts. */
  private PendingWrite prepareUpload(S3Location target, Function<String, List<String>> partWriter) {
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
      return new PendingWrite(
          target.toString(), String.join(",", partWriter.apply(uploadId)) + " " + uploadId);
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
