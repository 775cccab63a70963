package io.lineal.cli.launch;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The processes of a local cluster, which its supervisor keeps in {@code cluster.json}.
 *
 * @param connectUrl null in a file of release 0.3.0 or earlier
 */
public record ClusterState(
    Member supervisor,
    List<Member> coordinators,
    List<Member> workers,
    @Nullable String connectUrl) {
  /**
   * A process.
   *
   * @param location a coordinator's URL, or a worker's data directory
   * @param startId distinguishes processes with the same {@code pid}; null in a file of release
   *     0.1.0
   */
  public record Member(long pid, String location, @Nullable String startId) {
    static Member describeProcess(long pid, String location) {
      return new Member(pid, location, readStartId(pid));
    }

    /** Returns the process if it is alive and its id has not been reused by another process. */
    public Optional<ProcessHandle> findProcess() {
      return ProcessHandle.of(pid)
          .filter(_ -> isLinealProcess(pid))
          .filter(_ -> startId == null || startId.equals(readStartId(pid)));
    }

    /** The JDK cuts a command line after 4,096 bytes, which the class path can exceed. */
    private static boolean isLinealProcess(long pid) {
      try {
        return Files.readString(Path.of("/proc/" + pid + "/cmdline"), StandardCharsets.ISO_8859_1)
            .contains(ChildProcesses.MAIN_CLASS);
      } catch (IOException _) {
        return false;
      }
    }

    /**
     * Returns the boot id and the start time since the boot, or "" if the process has exited. The
     * JDK's start instant would change with each step of the system clock.
     */
    private static String readStartId(long pid) {
      try {
        String status = Files.readString(Path.of("/proc/" + pid + "/stat"));
        // Field 22 is the start time. Field 2, a name in parentheses, may contain spaces.
        String startTicks = status.substring(status.lastIndexOf(')')).split(" ", -1)[22 - 2];
        return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip()
            + "/"
            + startTicks;
      } catch (IOException _) {
        return "";
      }
    }
  }

  public List<String> getUrls() {
    return coordinators.stream().map(Member::location).toList();
  }
}
