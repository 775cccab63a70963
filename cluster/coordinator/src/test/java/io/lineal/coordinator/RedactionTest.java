package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.TIMEOUT;
import static io.lineal.coordinator.TestCluster.queryRows;
import static io.lineal.coordinator.TestCluster.runJob;
import static io.lineal.coordinator.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.type.Field;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.transaction.TransactionDirectory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class RedactionTest {
  private static final String SECRET = "secret";
  private static final List<String> SCRIPTS =
      List.of(
          "DELETE FROM t WHERE email IN ('secret@a', ${email}) -- for secret@c",
          "INSERT OVERWRITE t PARTITION (p = 'y') SELECT email FROM t WHERE email = ${email}",
          "SELECT CAST(concat('secret@e', id, ${email}) AS INT) FROM range(3)",
          "SELECT email = 'secret@f', count(1), first(concat(email, ${email})) FROM t GROUP BY 1");

  private TestCluster cluster;
  private FaultyStore leaderStore;
  private Coordinator leader;
  private JobService client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws InterruptedException {
    cluster = new TestCluster(directory);
    leaderStore = cluster.createStore();
    leader = cluster.startLeader(leaderStore);
    client = cluster.createClient(leader);
    cluster.startWorker(cluster.createStore(), leader);
    runJob(client, "CREATE TABLE t PARTITIONED BY (p) AS SELECT 'a@b' email, 'x' p");
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void settingKeepsLiteralsOutOfStatusHistoryAndLogs() throws InterruptedException {
    List<String> lines = new CopyOnWriteArrayList<>();
    Handler handler = createHandler(lines);
    Logger.getLogger("").addHandler(handler);
    List<JobStatus> jobs;
    try {
      jobs = SCRIPTS.stream().map(sql -> runScript(sql, true)).toList();
      waitUntil("the log is truncated", () -> listFilesWithSecret().isEmpty());
    } finally {
      Logger.getLogger("").removeHandler(handler);
    }

    jobs.forEach(this::assertRedacted);
    assertThat(lines).anyMatch(line -> line.contains("INVALID_CAST"));
    assertThat(lines).noneMatch(line -> line.contains(SECRET));
    assertThat(jobs.getFirst().sql())
        .startsWith("DELETE FROM t WHERE email IN ('????????', ${email})");
    assertThat(jobs.get(2).errorCode()).isEqualTo(ErrorCode.INVALID_CAST);
    assertThat(jobs.get(2).errorPosition().line()).isEqualTo(1);
    assertThat(jobs.getLast().resultSchema()).extracting(Field::name).contains("_c0", "count(1)");
    List<List<Object>> rows = new ArrayList<>();
    client.readResult(jobs.getLast().jobId(), 0, rows::add);
    assertThat(rows).containsExactly(List.of(false, 1L, "a@bsecret@b"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      SELECT * FROM t WHERE p <> 'email'                                       | email p
      SELECT count_if(p = 'paid') AS paid, 4915112345678L, 52.52D FROM t       | paid _c1 _c2
      SELECT upper(/* secret */ p), p = 'secret\\'s', length(p) FROM t          | _c0 _c1 length(p)
      SELECT * FROM (SELECT p = 'secret' FROM t)                               | _c0
      SELECT * FROM t PIVOT (count(1) FOR email IN ('secret', 'b' b, :email))  | p _c1 b _c3
      SELECT s.* FROM (SELECT named_struct('secret', 1, 'p', p) s FROM t)      | _c0 p
      SELECT array(named_struct('secret', 1)) a, map(1, named_struct(:email, 1)) m | a m
      """)
  void onlyNamesThatComeFromLiteralsAreReplaced(String sql, String expectedNames)
      throws InterruptedException {
    for (boolean isRedacted : List.of(true, false)) {
      JobRequest request = createRequest(sql, isRedacted).withSubmissionKey("key-" + isRedacted);
      JobStatus job = client.waitForJob(client.submitJob(request).jobId(), TIMEOUT);
      for (JobStatus status :
          List.of(
              isRedacted ? job : client.redactJob(job.jobId()), client.redactJob(job.jobId()))) {
        assertThat(status.resultSchema())
            .extracting(Field::name)
            .containsExactly(expectedNames.split(" ", -1));
        assertRedacted(status);
      }
      List<List<Object>> rows = new ArrayList<>();
      client.readResult(job.jobId(), 0, rows::add);
      assertThat(rows).hasSize(1);
    }
    waitUntil("the log is truncated", () -> listFilesWithSecret().isEmpty());
  }

  @Test
  void endedJobsAreRedactedForGood() throws InterruptedException {
    List<JobStatus> jobs = SCRIPTS.stream().map(sql -> runScript(sql, false)).toList();
    assertThat(client.listJobs(10, null).toString()).contains(SECRET);
    assertThat(listFilesWithSecret()).anyMatch(uri -> uri.contains("/log/"));

    jobs.forEach(job -> assertRedacted(client.redactJob(job.jobId())));

    assertThat(listFilesWithSecret()).isEmpty();
    assertRedacted(client.redactJob(jobs.getFirst().jobId()));
    leader.close();
    leader = cluster.startLeader(cluster.createStore());
    client = cluster.createClient(leader);
    cluster.startWorker(cluster.createStore(), leader);
    assertThat(queryRows(client, "SELECT count(*) FROM t")).containsExactly(List.of(1L));
    jobs.forEach(job -> assertRedacted(client.getJobStatus(job.jobId())));
    assertThat(client.submitJob(createRequest(SCRIPTS.getFirst(), false)).attached()).isTrue();
    assertThat(listFilesWithSecret()).isEmpty();
  }

  @Test
  void concurrentRedactionsOfARecordSucceed() {
    String jobId = runScript(SCRIPTS.getFirst(), false).jobId();
    String transactionUri =
        cluster.getUri("warehouse/t/metadata/lineal-" + jobId + "/_transaction-0");
    FaultyStore store = cluster.createStore();
    AtomicBoolean hasRaced = new AtomicBoolean();
    // The outcome is read between the record's read and its replacement.
    store.setRequestListener(
        uri -> {
          if (uri.endsWith("/outcome.json") && !hasRaced.getAndSet(true)) {
            new TransactionDirectory(cluster.createStore().asStore(), transactionUri)
                .redactRecord();
          }
        });

    new TransactionDirectory(store.asStore(), transactionUri).redactRecord();

    assertThat(hasRaced).isTrue();
    assertThat(listFilesWithSecret()).noneMatch(uri -> uri.startsWith(transactionUri));
  }

  @Test
  void nextLeaderTruncatesTheLogIfThisOneCouldNot() throws InterruptedException {
    leaderStore.failWritesTo("/log/snapshots/");
    JobStatus job = runScript(SCRIPTS.getFirst(), true);
    assertThatThrownBy(() -> leader.getJobService().redactJob(job.jobId()))
        .hasMessageContaining("could not be truncated");
    assertThat(listFilesWithSecret()).isNotEmpty().allMatch(uri -> uri.contains("/log/"));

    leader.close();
    cluster.startLeader(cluster.createStore());

    waitUntil("the log is truncated", () -> listFilesWithSecret().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(nullValue 'secret', emptyValue 'secret', sep 'secret', header true) SELECT 1 a",
        "(nullValue 'secret', emptyValue 'secret', header true) SELECT id FROM range(0)",
        "(sep 'secret') SELECT id FROM range(0)"
      })
  void exportLeavesNoOption(String optionsAndQuery) {
    JobStatus job =
        runScript(
            "INSERT OVERWRITE DIRECTORY '%s' USING csv OPTIONS %s"
                .formatted(cluster.getUri("export"), optionsAndQuery),
            true);

    assertThat(client.redactJob(job.jobId()).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(listFilesWithSecret()).isEmpty();
  }

  @Test
  void standaloneRunLeavesNoLiteral() {
    try (Coordinator run = cluster.startStandalone(cluster.createStore())) {
      cluster.startWorker(cluster.createStore(), run);
      client = run.getJobService();

      assertThat(runScript(SCRIPTS.getFirst(), true).state()).isEqualTo(JobState.SUCCEEDED);
    }

    assertThat(listFilesWithSecret()).isEmpty();
  }

  @Test
  void runningJobIsShownRedactedAndCannotBeRedactedLater() {
    FaultyStore store = cluster.createStore();
    leader.close();
    JobService service = cluster.createClient(cluster.startCoordinator(store));

    JobStatus job = service.submitJob(createRequest(SCRIPTS.getLast(), true));

    assertThat(job.state()).isEqualTo(JobState.RUNNING);
    assertThat(job + service.getAnalyzedPlan(job.jobId()) + service.listJobs(9, null))
        .doesNotContain(SECRET);
    assertThatThrownBy(() -> service.redactJob(job.jobId()))
        .hasMessageContaining("once it has ended");
  }

  private void assertRedacted(JobStatus job) {
    assertThat(job.metadata().redacted()).isTrue();
    assertThat(job + client.getAnalyzedPlan(job.jobId())).doesNotContain(SECRET);
    assertThat(client.listJobs(10, null))
        .filteredOn(summary -> summary.jobId().equals(job.jobId()))
        .singleElement()
        .asString()
        .doesNotContain(SECRET);
  }

  private JobStatus runScript(String sql, boolean isRedacted) {
    return client.waitForJob(client.submitJob(createRequest(sql, isRedacted)).jobId(), TIMEOUT);
  }

  private static JobRequest createRequest(String sql, boolean isRedacted) {
    return new JobRequest(
        sql,
        Map.of(),
        null,
        Map.of("redact", String.valueOf(isRedacted)),
        Map.of("email", "secret@b"),
        List.of(),
        "key-" + SCRIPTS.indexOf(sql));
  }

  /** Omits the rows of results, which are deleted 10 minutes after their job. */
  private List<String> listFilesWithSecret() {
    try (Stores store = Stores.create()) {
      return store.listObjects(cluster.getUri("")).stream()
          .map(Store.ObjectInfo::uri)
          .filter(uri -> !uri.contains("/state/results/") && !uri.contains("/workers/"))
          .filter(uri -> containsSecret(store.readObject(uri)))
          .toList();
    }
  }

  private static boolean containsSecret(byte[] content) {
    return content != null && new String(content, StandardCharsets.ISO_8859_1).contains(SECRET);
  }

  private static Handler createHandler(List<String> lines) {
    return new Handler() {
      @Override
      public void publish(LogRecord record) {
        lines.add(record.getMessage() + " " + record.getThrown());
      }

      @Override
      public void flush() {}

      @Override
      public void close() {}
    };
  }
}
