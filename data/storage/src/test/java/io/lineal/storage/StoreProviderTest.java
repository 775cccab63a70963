package io.lineal.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Adds a store as CONTRIBUTING.md says: with one class, and one line in the list of services. */
class StoreProviderTest extends StoreContract {
  public static final class ExampleProvider implements StoreProvider {
    @Override
    public List<String> getSchemes() {
      return List.of("example", "example-alias");
    }

    @Override
    public Set<StoreCapability> getCapabilities() {
      return Set.of(StoreCapability.RECURSIVE_LISTING);
    }

    @Override
    public Store openStore(Map<String, String> environment, StoreMetrics metrics) {
      return new MemoryStore();
    }
  }

  StoreProviderTest() {
    store = Stores.create(Map.of());
    root = "example://bucket";
  }

  @Test
  void locationsAcceptTheNewSchemes() {
    assertThat(Uris.normalizeUri("Example-Alias://bucket/t/")).isEqualTo("example://bucket/t");
    assertThat(Uris.isSupportedLocation("example-alias://bucket/t")).isTrue();
    assertThat(Uris.applyAlias("example://bucket/t/f", "example-alias://bucket/t"))
        .isEqualTo("example-alias://bucket/t/f");
    assertThat(Uris.applyAlias("example://bucket/f", "s3a://bucket"))
        .isEqualTo("example://bucket/f");
  }

  @Test
  void storeHasOnlyItsDeclaredCapabilities() {
    assertThat(StoreCapability.values())
        .filteredOn(capability -> Uris.hasCapability(root + "/t", capability))
        .containsExactly(StoreCapability.RECURSIVE_LISTING);
    assertThat(Uris.isRemote(root + "/t")).isTrue();
  }

  @Test
  void refusalOfAnUnknownSchemeNamesTheNewOne() {
    assertThat(Uris.isSupportedLocation("other://bucket/t")).isFalse();
    assertThatThrownBy(() -> Uris.normalizeUri("other://bucket/t"))
        .hasMessageContaining("example://");
    assertThatThrownBy(() -> store.readObject("other://bucket/t"))
        .hasMessageContaining("example://");
  }
}
