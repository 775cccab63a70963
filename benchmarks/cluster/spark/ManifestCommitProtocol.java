import java.io.Serializable;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.spark.internal.io.FileCommitProtocol;
import org.apache.spark.internal.io.FileNameSpec;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** Commits as a table format does: tasks write uniquely named files in place, and the job writes one list of them. */
public class ManifestCommitProtocol extends FileCommitProtocol implements Serializable {
    static final String MANIFEST_NAME = "_manifest";

    private final String directoryUri;
    private final ArrayList<String> taskFileUris = new ArrayList<>();

    public ManifestCommitProtocol(String jobId, String directoryUri) {
        this.directoryUri = directoryUri;
    }

    /** Like Lineal's data files, these are named so that they rotate over the bucket's servers. */
    @Override
    public String newTaskTempFile(TaskAttemptContext context, Option<String> partitionDirectory, FileNameSpec name) {
        int serverIndex = context.getTaskAttemptID().getTaskID().getId() % StoreFileSystem.STORE.locateObject(directoryUri).getServerCount();
        taskFileUris.add(Stream.generate(() -> directoryUri + "/" + UUID.randomUUID() + name.suffix())
                .filter(uri -> StoreFileSystem.STORE.locateObject(uri).getServerIndex() == serverIndex).findFirst().orElseThrow());
        return taskFileUris.getLast();
    }

    @Override
    public TaskCommitMessage commitTask(TaskAttemptContext context) {
        return new TaskCommitMessage(taskFileUris);
    }

    @Override
    public void commitJob(JobContext context, Seq<TaskCommitMessage> messages) {
        String manifest = CollectionConverters.asJava(messages).stream()
                .flatMap(message -> ((List<?>) message.obj()).stream()).map(String::valueOf).collect(Collectors.joining("\n"));
        StoreFileSystem.STORE.putObject(directoryUri + "/" + MANIFEST_NAME, List.of(ByteBuffer.wrap(manifest.getBytes(StandardCharsets.UTF_8))));
    }

    @Override
    public void setupJob(JobContext context) {}

    @Override
    public void abortJob(JobContext context) {}

    @Override
    public void setupTask(TaskAttemptContext context) {}

    @Override
    public void abortTask(TaskAttemptContext context) {}
}
