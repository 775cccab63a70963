package io.lineal.testing.security;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.lineal.core.Serialization;
import io.lineal.fixtures.MinioServer;
import io.lineal.storage.s3.RequestSigner;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Adds to Iceberg's reference server what hosted catalogs do: OAuth2, SigV4, credentials for each
 * table's directory from MinIO's STS, and Lakekeeper's rules for staged tables.
 */
final class HostedCatalog implements AutoCloseable {
  static final String CLIENT_SECRET = "client+secret&1";
  static final String SIGNING_SECRET = "signing-secret";

  private static final Pattern SIGNATURE =
      Pattern.compile(
          "AWS4-HMAC-SHA256 Credential=[^/]+/(\\d+/eu-west-1/glue/aws4_request), SignedHeaders=(\\S+), Signature=(\\w+)");

  final Set<String> validTokens = ConcurrentHashMap.newKeySet();
  final List<String> issuedSecrets = new CopyOnWriteArrayList<>();

  /** Makes the next POST to the catalog fail with 429. */
  final AtomicBoolean throttlesNextPost = new AtomicBoolean();

  /** Makes the next request for a token fail with 503. */
  final AtomicBoolean failsNextToken = new AtomicBoolean();

  /** Revokes all tokens before the next DELETE. */
  final AtomicBoolean revokesAtNextDeletion = new AtomicBoolean();

  /** Makes the next vended credentials invalid. */
  final AtomicBoolean vendsInvalidSecret = new AtomicBoolean();

  volatile Runnable commitListener = () -> {};

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<String, JsonNode> stagedTables = new ConcurrentHashMap<>();
  private final String catalogUrl;
  private final MinioServer minio;

  HostedCatalog(String catalogUrl, MinioServer minio) throws IOException {
    this.catalogUrl = catalogUrl;
    this.minio = minio;
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/v1/oauth/tokens", this::issueToken);
    server.createContext(
        "/",
        exchange -> {
          try {
            forwardRequest(exchange);
          } catch (InterruptedException | GeneralSecurityException e) {
            throw new IOException(e);
          }
        });
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
    client.close();
  }

  private void issueToken(HttpExchange exchange) throws IOException {
    String form = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    if (!form.equals(
        "client_id=lineal&client_secret=client%2Bsecret%261&grant_type=client_credentials&scope=catalog")) {
      sendReply(
          exchange,
          401,
          "{\"error\":\"invalid_client\",\"error_description\":\"%s\"}".formatted(form));
      return;
    }
    if (failsNextToken.getAndSet(false)) {
      sendError(exchange, 503, "Unavailable");
      return;
    }
    String token = UUID.randomUUID().toString();
    validTokens.add("Bearer " + token);
    issuedSecrets.add(token);
    sendReply(exchange, 200, "{\"access_token\":\"%s\",\"expires_in\":3600}".formatted(token));
  }

  private void forwardRequest(HttpExchange exchange)
      throws IOException, InterruptedException, GeneralSecurityException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    JsonNode request = Serialization.JSON.readTree(body);
    String path = exchange.getRequestURI().getPath();
    String authorization =
        Objects.toString(exchange.getRequestHeaders().getFirst("Authorization"), "");
    if (exchange.getRequestMethod().equals("DELETE") && revokesAtNextDeletion.getAndSet(false)) {
      validTokens.clear();
    }
    if (!validTokens.contains(authorization) && !hasValidSignature(exchange, authorization, body)) {
      sendError(exchange, 401, "Not authorized");
      return;
    }
    if (body.length > 0 && throttlesNextPost.getAndSet(false)) {
      exchange.getResponseHeaders().set("Retry-After", "1");
      sendError(exchange, 429, "Too many requests");
      return;
    }
    if (!request.path("updates").isEmpty()) {
      commitListener.run();
    }
    if (request.at("/requirements/0/type").asText().equals("assert-create")) {
      JsonNode staged = stagedTables.getOrDefault(path, request);
      if (!staged.path("table-uuid").equals(request.findValue("uuid"))
          || !staged.path("location").equals(request.findValue("location"))) {
        sendError(exchange, 400, "Cannot assign a new UUID or location");
        return;
      }
    }
    if (request.path("stage-create").asBoolean() && !request.has("location")) {
      ((ObjectNode) request).put("location", "s3://lake/" + UUID.randomUUID());
      body = Serialization.JSON.writeValueAsBytes(request);
    }
    HttpResponse<String> response =
        sendRequest(
            exchange.getRequestMethod(),
            URI.create(catalogUrl).resolve(exchange.getRequestURI()),
            Map.of("Content-Type", "application/json"),
            body);
    JsonNode reply = Serialization.JSON.readTree(response.body());
    if (request.path("stage-create").asBoolean() && reply.has("metadata")) {
      stagedTables.put(path + "/" + request.path("name").asText(), reply.get("metadata"));
    }
    if (reply.has("metadata")
        && "vended-credentials"
            .equals(exchange.getRequestHeaders().getFirst("X-Iceberg-Access-Delegation"))) {
      String location = reply.at("/metadata/location").asText();
      vendCredentials(
          location,
          ((ObjectNode) reply)
              .putArray("storage-credentials")
              .addObject()
              .put("prefix", location)
              .putObject("config"));
    }
    sendReply(exchange, response.statusCode(), reply.toString());
  }

  private void vendCredentials(String location, ObjectNode config)
      throws IOException, InterruptedException {
    String policy =
        """
        {"Version":"2012-10-17","Statement":[
         {"Effect":"Allow","Action":["s3:*Object"],"Resource":["arn:aws:s3:::lake/%s/*"]},
         {"Effect":"Allow","Action":["s3:ListBucket"],"Resource":["arn:aws:s3:::lake"],"Condition":{"StringLike":{"s3:prefix":["%<s/*"]}}}]}"""
            .formatted(location.substring("s3://lake/".length()));
    byte[] form =
        ("Action=AssumeRole&Version=2011-06-15&Policy="
                + URLEncoder.encode(policy, StandardCharsets.UTF_8))
            .getBytes(StandardCharsets.UTF_8);
    String url = minio.getEndpoint() + "/";
    Map<String, String> headers =
        new RequestSigner(minio.getEnvironment(), "sts", null)
            .signRequest(
                "POST", url, Map.of("Content-Type", "application/x-www-form-urlencoded"), form);
    String xml = sendRequest("POST", URI.create(url), headers, form).body();
    Map.of(
            "s3.access-key-id",
            "AccessKeyId",
            "s3.secret-access-key",
            "SecretAccessKey",
            "s3.session-token",
            "SessionToken")
        .forEach(
            (key, element) -> {
              String value = xml.split("</?" + element + ">", -1)[1];
              issuedSecrets.add(value);
              config.put(key, value);
            });
    if (vendsInvalidSecret.getAndSet(false)) {
      config.put("s3.secret-access-key", "invalid");
    }
  }

  /** Follows AWS's description of SigV4, without the SDK. */
  private static boolean hasValidSignature(HttpExchange exchange, String authorization, byte[] body)
      throws GeneralSecurityException {
    Matcher parts = SIGNATURE.matcher(authorization);
    if (!parts.matches()) {
      return false;
    }
    URI uri = exchange.getRequestURI();
    String canonicalRequest =
        String.join(
            "\n",
            exchange.getRequestMethod(),
            uri.getRawPath().replace("%", "%25"),
            Objects.toString(uri.getRawQuery(), ""),
            Stream.of(parts.group(2).split(";", -1))
                .map(name -> name + ":" + exchange.getRequestHeaders().getFirst(name) + "\n")
                .collect(Collectors.joining()),
            parts.group(2),
            computeSha256(body));
    String text =
        String.join(
            "\n",
            "AWS4-HMAC-SHA256",
            exchange.getRequestHeaders().getFirst("X-Amz-Date"),
            parts.group(1),
            computeSha256(canonicalRequest.getBytes(StandardCharsets.UTF_8)));
    byte[] key = ("AWS4" + SIGNING_SECRET).getBytes(StandardCharsets.UTF_8);
    for (String message :
        Stream.concat(Stream.of(parts.group(1).split("/", -1)), Stream.of(text)).toList()) {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      key = mac.doFinal(message.getBytes(StandardCharsets.UTF_8));
    }
    return HexFormat.of().formatHex(key).equals(parts.group(3));
  }

  private static String computeSha256(byte[] bytes) throws GeneralSecurityException {
    return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
  }

  private HttpResponse<String> sendRequest(
      String method, URI uri, Map<String, String> headers, byte[] body)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri).method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    headers.forEach(request::header);
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private static void sendError(HttpExchange exchange, int status, String message)
      throws IOException {
    sendReply(
        exchange,
        status,
        "{\"error\":{\"message\":\"%s\",\"type\":\"Error\",\"code\":%d}}"
            .formatted(message, status));
  }

  private static void sendReply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(status, bytes.length == 0 ? -1 : bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }
}
