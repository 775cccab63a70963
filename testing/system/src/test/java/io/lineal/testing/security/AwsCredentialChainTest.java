package io.lineal.testing.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs a query on a mock of S3, with credentials from mocks of STS and SSO. The process inherits no
 * AWS variable, has instance metadata disabled, and can resolve no host name but localhost.
 */
class AwsCredentialChainTest {
  private static final String ROLE = "arn:aws:iam::111111111111:role/lineal";
  private static final String CSV = "id\n41\n1\n";
  private static final String ISSUED_KEY = "ISSUEDKEY";

  @TempDir private Path home;
  private HttpServer server;
  private final List<String> credentialRequests = new CopyOnWriteArrayList<>();

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answerSts);
    server.createContext("/federation/credentials", this::answerSso);
    server.createContext("/token", this::answerOidc);
    server.createContext("/bucket", AwsCredentialChainTest::answerS3);
    server.start();
    Files.createDirectories(home.resolve(".aws/sso/cache"));
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void usesWebIdentity() throws IOException {
    assertThat(runWithWebIdentity("service-account").getCheckedOutput()).contains("42");
    assertThat(credentialRequests)
        .isNotEmpty()
        .allMatch(
            request -> request.matches(".*Action=AssumeRoleWithWebIdentity&.*=service-account.*"));
  }

  @Test
  void reportsARejectedWebIdentity() throws IOException {
    LinealCommand.Result result = runWithWebIdentity("rejected");

    assertThat(result.errorOutput()).contains("ACCESS_DENIED", "The identity is not trusted");
    assertThat(result.exitCode()).isNotZero();
  }

  @Test
  void assumesTheRoleOfAProfile() throws IOException {
    Files.writeString(
        home.resolve(".aws/config"),
        """
        [default]
        role_arn = %s
        source_profile = source
        [profile source]
        aws_access_key_id = SOURCEKEY
        aws_secret_access_key = source-secret
        """
            .formatted(ROLE));

    assertThat(runQuery().getCheckedOutput()).contains("42");
    assertThat(credentialRequests)
        .isNotEmpty()
        .allMatch(request -> request.matches(".*Credential=SOURCEKEY/.*Action=AssumeRole&.*"));
  }

  @Test
  void refreshesAndUsesAnSsoSession() throws Exception {
    Files.writeString(
        home.resolve(".aws/config"),
        """
        [default]
        sso_session = company
        sso_account_id = 111111111111
        sso_role_name = lineal
        [sso-session company]
        sso_region = us-east-1
        sso_start_url = %s/start
        """
            .formatted(getUrl()));
    byte[] cacheKey =
        MessageDigest.getInstance("SHA-1").digest("company".getBytes(StandardCharsets.UTF_8));
    Files.writeString(
        home.resolve(".aws/sso/cache/" + HexFormat.of().formatHex(cacheKey) + ".json"),
        """
        {"accessToken": "expired", "expiresAt": "2020-01-01T00:00:00Z", "refreshToken": "refresh",
         "clientId": "id", "clientSecret": "secret", "registrationExpiresAt": "2100-01-01T00:00:00Z",
         "region": "us-east-1", "startUrl": "%s/start"}"""
            .formatted(getUrl()));

    assertThat(runQuery().getCheckedOutput()).contains("42");
    assertThat(credentialRequests).containsOnly("sso refreshed");
  }

  private LinealCommand.Result runWithWebIdentity(String token) throws IOException {
    Path tokenFile = Files.writeString(home.resolve("identity"), token);
    return runQuery("AWS_ROLE_ARN=" + ROLE, "AWS_WEB_IDENTITY_TOKEN_FILE=" + tokenFile);
  }

  private LinealCommand.Result runQuery(String... variables) throws IOException {
    // Builds the product if needed, which the empty environment below could not.
    LinealCommand.DEFAULT.runCommand("--version").getCheckedOutput();
    Path hostsFile = Files.writeString(home.resolve("hosts"), "127.0.0.1 localhost\n");
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-i",
                "PATH=" + System.getenv("PATH"),
                "JAVA_HOME=" + System.getProperty("java.home"),
                "HOME=" + home,
                "LINEAL_AOT=" + System.getenv().getOrDefault("LINEAL_AOT", "on"),
                "LINEAL_JAVA_OPTIONS=-Djdk.net.hosts.file=" + hostsFile,
                "AWS_EC2_METADATA_DISABLED=true",
                // Without a region, the SDK's STS client ignores its endpoint variable.
                "AWS_REGION=us-east-1",
                "AWS_ENDPOINT_URL=" + getUrl(),
                "AWS_ENDPOINT_URL_STS=" + getUrl(),
                "AWS_ENDPOINT_URL_SSO=" + getUrl(),
                "AWS_ENDPOINT_URL_SSO_OIDC=" + getUrl(),
                "AWS_ENDPOINT_URL_SIGNIN=" + getUrl()));
    arguments.addAll(List.of(variables));
    Stream.of(
            LinealCommand.HOME.resolve("bin/lineal").toString(),
            "query",
            "SELECT sum(id) FROM t",
            "--table=t=s3://bucket/t.csv")
        .forEach(arguments::add);
    return LinealCommand.DEFAULT.startProgram("env", arguments).waitForExit();
  }

  private String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void answerSts(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    credentialRequests.add(getHeader(exchange, "Authorization") + " " + body);
    if (body.contains("WebIdentityToken=rejected")) {
      sendReply(
          exchange,
          403,
          "<ErrorResponse><Error><Code>AccessDenied</Code><Message>The identity is not trusted</Message></Error></ErrorResponse>");
      return;
    }
    sendReply(
        exchange,
        200,
        """
        <%1$sResponse><%1$sResult><Credentials><AccessKeyId>%2$s</AccessKeyId>
        <SecretAccessKey>secret</SecretAccessKey><SessionToken>session</SessionToken>
        <Expiration>2100-01-01T00:00:00Z</Expiration></Credentials></%1$sResult></%1$sResponse>"""
            .formatted(body.replaceFirst(".*Action=(\\w+).*", "$1"), ISSUED_KEY));
  }

  private void answerOidc(HttpExchange exchange) throws IOException {
    sendReply(
        exchange,
        200,
        "{\"accessToken\": \"refreshed\", \"expiresIn\": 3600, \"refreshToken\": \"next\"}");
  }

  private void answerSso(HttpExchange exchange) throws IOException {
    credentialRequests.add("sso " + getHeader(exchange, "x-amz-sso_bearer_token"));
    sendReply(
        exchange,
        200,
        """
        {"roleCredentials": {"accessKeyId": "%s", "secretAccessKey": "secret",
         "sessionToken": "session", "expiration": 4102444800000}}"""
            .formatted(ISSUED_KEY));
  }

  /** Serves one object, and only to the issued credentials. */
  private static void answerS3(HttpExchange exchange) throws IOException {
    exchange.getResponseHeaders().set("ETag", "\"1\"");
    exchange.getResponseHeaders().set("Last-Modified", "Wed, 01 Jan 2020 00:00:00 GMT");
    if (!getHeader(exchange, "Authorization").contains("Credential=" + ISSUED_KEY + "/")
        || !getHeader(exchange, "X-Amz-Security-Token").equals("session")) {
      sendReply(exchange, 403, "<Error><Code>AccessDenied</Code></Error>");
    } else if (exchange.getRequestURI().getPath().matches("/bucket/?")) {
      sendReply(
          exchange, 200, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>");
    } else if (!exchange.getRequestURI().getPath().equals("/bucket/t.csv")) {
      sendReply(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
    } else if (getHeader(exchange, "Range").isEmpty()) {
      sendReply(exchange, 200, CSV);
    } else {
      String[] range = getHeader(exchange, "Range").split("[=-]", -1);
      exchange
          .getResponseHeaders()
          .set("Content-Range", "bytes %s-%s/%d".formatted(range[1], range[2], CSV.length()));
      sendReply(
          exchange, 206, CSV.substring(Integer.parseInt(range[1]), Integer.parseInt(range[2]) + 1));
    }
  }

  private static String getHeader(HttpExchange exchange, String name) {
    return Objects.toString(exchange.getRequestHeaders().getFirst(name), "");
  }

  private static void sendReply(HttpExchange exchange, int statusCode, String body)
      throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("ETag", "\"1\"");
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.getResponseHeaders().set("Content-Length", Integer.toString(body.length()));
        exchange.sendResponseHeaders(statusCode, -1);
      } else {
        exchange.sendResponseHeaders(statusCode, body.length());
        exchange.getResponseBody().write(body.getBytes(StandardCharsets.US_ASCII));
      }
    }
  }
}
