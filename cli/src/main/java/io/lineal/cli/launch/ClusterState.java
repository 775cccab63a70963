package io.lineal.cli.launch;

import io.lineal.cli.Main;
import java.util.List;
import java.util.Optional;

/** The processes of a local cluster, which its supervisor keeps in {@code cluster.json}. */
public record ClusterState(Member supervisor, List<Member> coordinators, List<Member> workers) {
  /**
   * A process.
   *
   * @param location a coordinator's URL, or a worker's data directory
   */
  public record Member(long pid, String location) {
    /** Returns the process if it is alive and its id has not been reused by another program. */
    public Optional<ProcessHandle> findProcess() {
      return ProcessHandle.of(pid)
          .filter(
              process -> process.info().commandLine().orElse("").contains(Main.class.getName()));
    }
  }

  public List<String> getUrls() {
    return coordinators.stream().map(Member::location).toList();
  }
}
