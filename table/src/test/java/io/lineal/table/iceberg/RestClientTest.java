package io.lineal.table.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RestClientTest {
  @Test
  void tokenIsSelectedOnlyForTheConfiguredCatalog() {
    Map<String, String> environment =
        Map.of("LINEAL_CATALOG_URL", "http://127.0.0.1:81", "LINEAL_CATALOG_TOKEN", "token");

    assertThat(RestClient.findToken("http://127.0.0.1:81/v1/config", environment))
        .isEqualTo("token");
    assertThat(RestClient.findToken("http://127.0.0.1:818/v1/config", environment)).isNull();
  }
}
