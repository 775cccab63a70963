package io.lineal.storage.s3;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * The servers of each bucket. A bucket with several servers is sharded by a hash of the key, so
 * every process must list the same servers in the same order for as long as the bucket has objects.
 */
final class S3Endpoints {
  /** Stands for the endpoint that the SDK derives from the region. */
  static final URI AMAZON = URI.create("https://s3.amazonaws.com");

  private static final String VARIABLE = "LINEAL_S3_ENDPOINTS";

  private final Map<String, List<URI>> endpointsByBucket = new HashMap<>();
  private final List<URI> defaultEndpoints;

  S3Endpoints(Map<String, String> environment) {
    String defaultUrl =
        EnvironmentVariables.findValue(environment, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
    defaultEndpoints =
        List.of(defaultUrl == null ? AMAZON : parseEndpoint("AWS_ENDPOINT_URL", defaultUrl));
    for (String entry : environment.getOrDefault(VARIABLE, "").split(";", -1)) {
      if (!entry.isBlank()) {
        addBucket(entry);
      }
    }
  }

  List<URI> getEndpoints(String bucket) {
    return endpointsByBucket.getOrDefault(bucket, defaultEndpoints);
  }

  /** Returns whether the bucket has its own servers, whose addresses need no resolution. */
  boolean isListed(String bucket) {
    return endpointsByBucket.containsKey(bucket);
  }

  URI selectEndpoint(S3Location location) {
    return getEndpoints(location.bucket()).get(computeEndpointIndex(location));
  }

  /** The hash is part of the stored format. */
  int computeEndpointIndex(S3Location location) {
    CRC32C checksum = new CRC32C();
    checksum.update(location.key().getBytes(StandardCharsets.UTF_8));
    // A CRC is linear, so the multiplication keeps numbered keys from following a pattern.
    long hash = (checksum.getValue() * 0x9e3779b97f4a7c15L) >>> 32;
    return (int) ((hash * getEndpoints(location.bucket()).size()) >>> 32);
  }

  private void addBucket(String entry) {
    String[] parts = entry.split("=", 2);
    List<URI> endpoints =
        parts.length < 2
            ? List.of()
            : Arrays.stream(parts[1].split(",", -1))
                .map(url -> parseEndpoint(VARIABLE, url))
                .toList();
    if (endpoints.isEmpty()
        || Set.copyOf(endpoints).size() < endpoints.size()
        || endpointsByBucket.put(parts[0].strip(), endpoints) != null) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "%s has the invalid or repeated entry '%s'; the form is BUCKET=URL[,URL...][;BUCKET=URL...]"
              .formatted(VARIABLE, entry));
    }
  }

  private static URI parseEndpoint(String variable, String url) {
    if (!url.strip().matches("https?://[\\w.:\\[\\]-]+(/[\\w./-]*)?")) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "%s has an endpoint that is not of the form http[s]://HOST[:PORT]".formatted(variable));
    }
    return URI.create(url.strip());
  }
}
