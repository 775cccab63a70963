package io.lineal.coordinator.history;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.Striped;
import io.lineal.client.JobFilter;
import io.lineal.client.JobMetadata;
import io.lineal.client.JobPage;
import io.lineal.client.JobStatus;
import io.lineal.client.JobSummary;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.Futures;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.coordinator.common.Threads;
import io.lineal.core.Digests;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.locks.Lock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The ended jobs of a cluster: one object per job and one per submission key, so no request replays
 * a log. An instance caches for one term, in which no other leader adds jobs. Thread-safe.
 */
public final class JobHistory {
  private static final int MAX_CACHED_SUMMARY_COUNT = 10_000;

  /** One step of a search in S3 then takes a few seconds, until its jobs are cached. */
  private static final int MAX_EXAMINED_JOB_COUNT = 2000;

  /** A job that outlasted the retention would otherwise lose its jars while it runs. */
  private static final Duration MIN_JAR_RETENTION = Duration.ofDays(30);

  private final Store store;
  private final StateLayout layout;
  private final Map<String, JobRecord> unwrittenRecords = new ConcurrentHashMap<>();
  private final Map<String, IndexedJob> summaries = new ConcurrentHashMap<>();

  /** As the tokens see the jobs that have not submitted them. */
  private final Map<String, IndexedJob> maskedSummaries = new ConcurrentHashMap<>();

  private final NavigableSet<String> jobIds = new ConcurrentSkipListSet<>();

  /** A blocked file read would keep the carrier of a virtual thread. Idle threads end. */
  private final ExecutorService readExecutor = Threads.createBoundedExecutor("history-read", 16);

  private final Striped<Lock> writeLocks = Striped.lazyWeakLock(1024);
  private volatile boolean listed;

  public JobHistory(Store store, StateLayout layout) {
    this.store = store;
    this.layout = layout;
  }

  /** Makes a job visible at once; {@link #persistJob} makes it durable. Does not block. */
  public void addJob(JobRecord record) {
    unwrittenRecords.put(record.status().jobId(), record);
    forgetSummaries(record.status().jobId());
    jobIds.add(record.status().jobId());
  }

  /**
   * Returns once the job and its key are durable. An earlier leader's object is kept for its CPU
   * time, unless it has another outcome: a job of a restored log ends a second time. The substitute
   * of an undecodable status never replaces the original.
   */
  public void persistJob(JobRecord record) {
    runLocked(record, () -> persistUnlocked(record));
  }

  /** Adds a job of which a transaction has recorded the outcome and the key's digest. */
  public void persistRecoveredJob(String keyDigest, JobRecord record) {
    String jobId = record.status().jobId();
    writeObject(getDigestUri(keyDigest), jobId);
    writeObject(getJobUri(jobId), record);
  }

  /** Like {@link #persistJob}, and then replaces the stored object by its redacted form. */
  public void redactJob(JobRecord record) {
    String jobId = record.status().jobId();
    runLocked(
        record,
        () -> {
          persistUnlocked(record);
          JobRecord stored = Objects.requireNonNullElse(findPersistedJob(jobId), record);
          JobRecord redacted = Redaction.redactRecord(stored);
          writeObject(getJobUri(jobId), redacted);
          maskedSummaries.remove(jobId);
          summaries.put(jobId, IndexedJob.indexStatus(redacted.status()));
        });
  }

  /** A delayed first write must not replace a redacted object. */
  private void runLocked(JobRecord record, Runnable write) {
    Lock lock = writeLocks.get(record.status().jobId());
    lock.lock();
    try {
      write.run();
    } finally {
      lock.unlock();
    }
  }

  private void persistUnlocked(JobRecord record) {
    String jobId = record.status().jobId();
    String key = record.status().releasesKey() ? null : record.status().submissionKey();
    boolean isStored = isOutcomeStored(record);
    // A backup can have the job without its key. Both are written, so that the key expires first.
    if (!isStored || (key != null && store.findObject(getKeyUri(key)) == null)) {
      JobRecord stored = isStored ? findPersistedJob(jobId) : null;
      if (key != null) {
        writeObject(getKeyUri(key), jobId);
      }
      writeObject(getJobUri(jobId), stored == null ? record : stored);
      forgetSummaries(jobId);
    }
    jobIds.add(jobId);
    unwrittenRecords.remove(jobId);
  }

  private boolean isOutcomeStored(JobRecord record) {
    JobStatus status = record.status();
    JobRecord stored = findUndamagedJob(status.jobId());
    if (record.isOutcomeUndecodable()) {
      return stored != null;
    }
    return stored != null
        && stored.status().state() == status.state()
        && (record.isPartial() || stored.status().wallSeconds() == status.wallSeconds())
        && stored.status().outputs().equals(status.outputs());
  }

  /** Returns null if the job's object is missing or corrupt. */
  public @Nullable JobRecord findUndamagedJob(String jobId) {
    try {
      return findPersistedJob(jobId);
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.CORRUPT_INPUT) {
        throw e;
      }
      return null;
    }
  }

  /** Binds a key to a job that has not started. Returns false if the key has another job. */
  public boolean reserveKey(String submissionKey, String jobId) {
    String uri = getKeyUri(submissionKey);
    // A retried request can find its own object.
    return store.putIfAbsent(uri, ChecksummedJson.encodeObject(jobId))
        || jobId.equals(readObject(uri, String.class));
  }

  public @Nullable String findReservedJobId(String submissionKey) {
    return readObject(getKeyUri(submissionKey), String.class);
  }

  public @Nullable JobRecord findJob(String jobId) {
    JobRecord record = unwrittenRecords.get(jobId);
    return record != null || !JobIds.isJobId(jobId) ? record : findPersistedJob(jobId);
  }

  public @Nullable JobRecord findPersistedJob(String jobId) {
    return readObject(getJobUri(jobId), JobRecord.class);
  }

  /** Returns null if the key is unused, or is reserved for a job that has no record. */
  public @Nullable JobRecord findJobByKey(String submissionKey) {
    String jobId = findReservedJobId(submissionKey);
    JobRecord job = jobId == null ? null : findJob(jobId);
    String storedKey = job == null ? null : job.status().submissionKey();
    return submissionKey.equals(storedKey)
            || RecoveredJobs.formatUnknownKey(Digests.computeDigest(submissionKey))
                .equals(storedKey)
        ? job
        : null;
  }

  /**
   * Returns null only if the key is unused. Where no key is reserved, a key without its job proves
   * that a job has run and that an object is damaged or lost.
   */
  public @Nullable JobRecord findJobByPersistedKey(String submissionKey) {
    String uri = getKeyUri(submissionKey);
    if (store.findObject(uri) == null) {
      return null;
    }
    JobRecord job = findJobByKey(submissionKey);
    if (job == null) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "Submission key '%s' has been used, but the job that %s names is not in history. Restore the objects, or check `lineal table history` and use a new key"
              .formatted(submissionKey, uri));
    }
    return job;
  }

  /**
   * Returns up to {@code limit} jobs, newest first, whose ids precede {@code beforeJobId}. The
   * values of a job that {@code showsValues} rejects are neither returned nor searched.
   */
  public JobPage searchJobs(
      JobFilter filter,
      int limit,
      @Nullable String beforeJobId,
      Predicate<JobMetadata> showsValues) {
    if (!listed) {
      store.listObjects(layout.getHistoryDirectory()).stream()
          .filter(object -> StoredJson.isJsonObject(object.uri()))
          .forEach(object -> jobIds.add(parseJobId(object.uri())));
      listed = true;
    }
    Iterator<String> remainingIds =
        (beforeJobId == null ? jobIds : jobIds.headSet(beforeJobId, false)).descendingIterator();
    List<JobSummary> jobs = new ArrayList<>();
    int examinedCount = 0;
    // One match beyond the limit shows whether another page exists.
    while (remainingIds.hasNext() && jobs.size() <= limit) {
      List<String> ids =
          ImmutableList.copyOf(Iterators.limit(remainingIds, Math.max(limit + 1, examinedCount)));
      ids.stream()
          .map(jobId -> readExecutor.submit(() -> findMatch(jobId, filter, showsValues)))
          .toList()
          .forEach(read -> Futures.awaitResult(read).ifPresent(jobs::add));
      examinedCount += ids.size();
      if (examinedCount >= MAX_EXAMINED_JOB_COUNT
          && jobs.size() <= limit
          && remainingIds.hasNext()) {
        return new JobPage(jobs, ids.getLast());
      }
    }
    return JobPage.limitJobs(jobs, limit, null);
  }

  /** Deletes the jobs, keys and jars that were written more than {@code retention} ago. */
  public void expireObjects(Duration retention, CoordinatorClock clock) {
    long nowMillis = clock.readMillis();
    // A key is older than its job and is deleted first, so that it never names a deleted job.
    deleteOlderObjects(layout.getSubmissionKeyDirectory(), nowMillis - retention.toMillis());
    for (String uri :
        deleteOlderObjects(layout.getHistoryDirectory(), nowMillis - retention.toMillis())) {
      jobIds.remove(parseJobId(uri));
    }
    deleteOlderObjects(layout.getRestoredJobDirectory(), nowMillis - retention.toMillis());
    deleteOlderObjects(layout.getJarDirectory(), nowMillis - MIN_JAR_RETENTION.toMillis());
  }

  private void writeObject(String uri, Object value) {
    store.putObject(uri, List.of(ByteBuffer.wrap(ChecksummedJson.encodeObject(value))));
  }

  private <T> @Nullable T readObject(String uri, Class<T> type) {
    byte[] content = store.readObject(uri);
    return content == null ? null : ChecksummedJson.decodeObject(uri, content, type);
  }

  private List<String> deleteOlderObjects(String directoryUri, long limitMillis) {
    List<String> uris =
        store.listObjects(directoryUri).stream()
            .filter(object -> object.modifiedTimeMillis() < limitMillis)
            .map(Store.ObjectInfo::uri)
            .toList();
    store.deleteObjects(uris);
    return uris;
  }

  private @Nullable JobStatus findStatus(String jobId) {
    JobRecord job = findJob(jobId);
    return job == null ? null : job.status();
  }

  private Optional<JobSummary> findMatch(
      String jobId, JobFilter filter, Predicate<JobMetadata> showsValues) {
    if (summaries.size() > MAX_CACHED_SUMMARY_COUNT) {
      summaries.clear();
      maskedSummaries.clear();
    }
    try {
      Optional<IndexedJob> job = findIndexedJob(summaries, jobId, () -> findStatus(jobId));
      if (job.isEmpty() || showsValues.test(job.get().summary().metadata())) {
        return matchJob(job, filter, () -> findStatus(jobId));
      }
      Supplier<@Nullable JobStatus> reader = () -> findMaskedStatus(jobId);
      return matchJob(findIndexedJob(maskedSummaries, jobId, reader), filter, reader);
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.CORRUPT_INPUT) {
        throw e;
      }
      // One damaged object must not hide the other jobs.
      Threads.logFailure(e);
      return Optional.empty();
    }
  }

  private @Nullable JobStatus findMaskedStatus(String jobId) {
    JobStatus status = findStatus(jobId);
    return status == null ? null : Redaction.hideValues(status);
  }

  private static Optional<IndexedJob> findIndexedJob(
      Map<String, IndexedJob> cache, String jobId, Supplier<@Nullable JobStatus> reader) {
    return Optional.ofNullable(cache.get(jobId))
        .or(
            () ->
                Optional.ofNullable(reader.get())
                    .map(
                        status ->
                            cache.computeIfAbsent(jobId, _ -> IndexedJob.indexStatus(status))));
  }

  private static Optional<JobSummary> matchJob(
      Optional<IndexedJob> job, JobFilter filter, Supplier<@Nullable JobStatus> reader) {
    return job.filter(found -> found.matchesFilter(filter, reader)).map(IndexedJob::summary);
  }

  private void forgetSummaries(String jobId) {
    summaries.remove(jobId);
    maskedSummaries.remove(jobId);
  }

  private static String parseJobId(String uri) {
    return Uris.getFileName(uri).replace(StoredJson.SUFFIX, "");
  }

  private String getJobUri(String jobId) {
    return Uris.resolveUri(layout.getHistoryDirectory(), jobId + StoredJson.SUFFIX);
  }

  private String getKeyUri(String submissionKey) {
    return getDigestUri(Digests.computeDigest(submissionKey));
  }

  private String getDigestUri(String keyDigest) {
    return Uris.resolveUri(layout.getSubmissionKeyDirectory(), keyDigest + StoredJson.SUFFIX);
  }
}
