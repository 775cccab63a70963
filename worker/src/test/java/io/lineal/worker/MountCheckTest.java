package io.lineal.worker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.KnownMounts;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountCheckTest {
  @Test
  void missingTableProbeIsAnOutageOnlyAfterAnUnmount(@TempDir Path directory) throws IOException {
    Path warehouse = Files.createDirectory(directory.resolve("warehouse")).toRealPath();
    Path mountTable = Files.createFile(directory.resolve("mountinfo"));
    Store store = Stores.create();
    MountCheck check =
        new MountCheck(
            store,
            Uris.convertToUri(directory),
            new MountCheck.MountHistory(new KnownMounts(mountTable), new HashSet<>()));
    TableTarget target =
        new TableTarget(
            "t",
            TableTarget.WriteMode.CREATE,
            Uris.convertToUri(warehouse.resolve("t")),
            new TableLayout(List.of(), Map.of(), List.of()));
    String probeUri = JobLayout.getMountProbeUri(target, "job");
    Files.writeString(mountTable, "20 1 0:1 / " + warehouse + " rw - tmpfs none rw\n");
    store.putObject(probeUri, List.of());
    check.checkTableMount(target, "job");

    Files.delete(Uris.convertToPath(probeUri));
    assertThatThrownBy(() -> check.checkTableMount(target, "job"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ACCESS_DENIED);

    Files.writeString(mountTable, "");
    assertThatThrownBy(() -> check.checkTableMount(target, "job"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
  }
}
