import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.StageInfo;
import org.apache.spark.sql.SparkSession;

/**
 * Runs a series of jobs in one application, so that later jobs have warm executors, and prints each one's time and summary.
 * Arguments: QUERY_FILE SUMMARY_FILE EXECUTOR_COUNT JOB... A job is WAREHOUSE_URI[,start=UNIX_TIME][,SQL_SETTING=VALUE ...].
 */
public class SparkClusterPeer {
    private static final int STARTUP_TIMEOUT_MILLIS = 300_000;
    private static final AtomicLong TASK_CPU_NANOS = new AtomicLong();

    public static void main(String[] args) throws Exception {
        try (SparkSession application = SparkSession.builder().appName("attribution").getOrCreate()) {
            application.sparkContext().addSparkListener(new StagePrinter());
            waitForExecutors(application, Integer.parseInt(args[2]));
            for (String job : List.of(args).subList(3, args.length)) {
                runJob(application.newSession(), Files.readString(Path.of(args[0])), Files.readString(Path.of(args[1])), job);
            }
        }
    }

    private static void runJob(SparkSession spark, String query, String summaryQuery, String job) throws Exception {
        List<String> fields = List.of(job.split(","));
        fields.stream().skip(1).map(field -> field.split("=", 2)).forEach(pair -> spark.conf().set(pair[0], pair[1]));
        for (String table : List.of("clicks", "orders", "hot_visitors", "salts")) {
            spark.read().option("recursiveFileLookup", true).parquet(fields.getFirst() + "/" + table + "/data").createOrReplaceTempView(table);
        }
        String outputUri = fields.getFirst() + "/spark-output";
        deleteDirectory(outputUri);
        long delayMillis = Long.parseLong(spark.conf().get("start", "0")) * 1000 - System.currentTimeMillis();
        Thread.sleep(Math.max(0, delayMillis));
        TASK_CPU_NANOS.set(0);
        long startMillis = System.currentTimeMillis();
        spark.sql(query).write().mode("append").option("compression", "zstd").parquet(outputUri);
        System.out.printf(Locale.ROOT, "job=%s start=%d wall_s=%.1f task_cpu_s=%.0f%n",
                job, startMillis / 1000, (System.currentTimeMillis() - startMillis) / 1e3, TASK_CPU_NANOS.get() / 1e9);
        byte[] manifest = StoreFileSystem.STORE.readObject(outputUri + "/" + ManifestCommitProtocol.MANIFEST_NAME);
        spark.read().parquet(new String(manifest, StandardCharsets.UTF_8).split("\n")).createOrReplaceTempView("attributed_clicks");
        System.out.println("summary=" + spark.sql(summaryQuery).first().mkString(","));
        deleteDirectory(outputUri);
    }

    private static void deleteDirectory(String uri) {
        new StoreFileSystem().delete(new org.apache.hadoop.fs.Path(uri), true);
    }

    private static void waitForExecutors(SparkSession spark, int expectedCount) throws InterruptedException {
        long deadlineMillis = System.currentTimeMillis() + STARTUP_TIMEOUT_MILLIS;
        // The block managers include the driver's.
        while (spark.sparkContext().getExecutorMemoryStatus().size() <= expectedCount) {
            if (System.currentTimeMillis() > deadlineMillis) {
                throw new IllegalStateException("Fewer than " + expectedCount + " executors after " + STARTUP_TIMEOUT_MILLIS + " ms");
            }
            Thread.sleep(100);
        }
    }

    private static final class StagePrinter extends SparkListener {
        @Override
        public void onStageCompleted(SparkListenerStageCompleted event) {
            StageInfo stage = event.stageInfo();
            if (stage.submissionTime().isEmpty() || stage.completionTime().isEmpty()) {
                return;
            }
            var metrics = stage.taskMetrics();
            TASK_CPU_NANOS.addAndGet(metrics.executorCpuTime());
            System.out.printf(Locale.ROOT,
                    "  stage=%d.%d %s tasks=%d wall_s=%.1f run_s=%.0f cpu_s=%.0f gc_s=%.0f fetch_wait_s=%.0f shuffle_mb=%d spill_mb=%d%n",
                    stage.stageId(), stage.attemptNumber(), stage.getStatusString(), stage.numTasks(),
                    ((Long) stage.completionTime().get() - (Long) stage.submissionTime().get()) / 1e3,
                    metrics.executorRunTime() / 1e3, metrics.executorCpuTime() / 1e9, metrics.jvmGCTime() / 1e3,
                    metrics.shuffleReadMetrics().fetchWaitTime() / 1e3, metrics.shuffleWriteMetrics().bytesWritten() / 1_000_000,
                    metrics.diskBytesSpilled() / 1_000_000);
        }
    }
}
