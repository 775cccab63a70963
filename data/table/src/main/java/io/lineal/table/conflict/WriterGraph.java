package io.lineal.table.conflict;

import com.google.common.base.Suppliers;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.core.table.ViewAccess;
import io.lineal.core.table.ViewRead;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.conflict.InputWriters.Writer;
import io.lineal.table.location.SharedLoads;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import io.lineal.transaction.ViewTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that may have to follow one transaction, the root, in a serial order: the later
 * writers of its inputs, those of their inputs, and so on. It knows views, tables and branches, not
 * files.
 */
public final class WriterGraph {
  /** One transaction. Its scans lack their files. */
  static final class Node {
    final String uri;
    final String id;
    final String jobId;
    final Supplier<Long> startMillis;
    final List<TableTarget> targets;
    final List<TableScan> scans;

    /** The commit to a table checks the reads of that table, so these omit them. */
    final List<TableScan> otherScans;

    final ViewAccess views;

    /** The transactions that may have read a table before this one wrote it. */
    final Set<Node> readers = new LinkedHashSet<>();

    private Node(Store store, TransactionRecord record, List<TableScan> inputs, ViewAccess views) {
      this.views = views;
      uri = record.getUri();
      id = record.getId();
      jobId = record.job().jobId();
      startMillis =
          Suppliers.memoize(
              () -> JobTimes.readStartMillis(new TransactionDirectory(store, uri), jobId));
      targets = record.updates().stream().map(TableUpdate::target).toList();
      scans = inputs.stream().filter(TableScan::hasRead).map(TableScan::removeFiles).toList();
      otherScans =
          scans.stream()
              .filter(scan -> targets.stream().noneMatch(scan.getRead()::isValidatedBy))
              .toList();
    }

    List<TableTarget> listChangedInputs(Node reader) {
      return targets.stream()
          .filter(target -> reader.otherScans.stream().anyMatch(scan -> scan.isChangedBy(target)))
          .toList();
    }

    private boolean writesView(ViewRead read) {
      return views.writes().stream()
          .anyMatch(write -> write.base().uuid().equals(read.version().uuid()));
    }

    private boolean writesTable(TableScan scan) {
      return targets.stream().anyMatch(target -> target.location().equals(scan.getTableLocation()));
    }
  }

  private static final int CONCURRENT_REQUEST_COUNT = 16;

  final Node root;
  private final Store store;
  private final SharedLoads<Optional<InputWriters>> tables = new SharedLoads<>();
  private final SharedLoads<Optional<ViewWriters>> viewWriters = new SharedLoads<>();
  private final SharedLoads<Optional<Node>> nodes = new SharedLoads<>();

  WriterGraph(Store store, TransactionRecord record) {
    this.store = store;
    this.root = new Node(store, record, record.inputs(), record.views());
  }

  /**
   * Returns the transactions of the graph that have read a target of the root, and fills the {@code
   * readers} of each node.
   */
  List<Node> listCycleEnds() {
    if (!mayHaveCycle()) {
      return List.of();
    }
    Set<Node> visited = new LinkedHashSet<>();
    for (List<Node> level = List.of(root); !level.isEmpty(); ) {
      List<List<Node>> writerLists = mapConcurrently(level, this::listSuccessors);
      List<Node> nextLevel = new ArrayList<>();
      for (int index = 0; index < level.size(); index++) {
        for (Node writer : writerLists.get(index)) {
          writer.readers.add(level.get(index));
          if (visited.add(writer)) {
            nextLevel.add(writer);
          }
        }
      }
      level = nextLevel;
    }
    return visited.stream().filter(this::hasReadTarget).toList();
  }

  /** Like the leader's guard, this follows only jobs that overlap, which bounds the search. */
  private List<Node> listSuccessors(Node reader) {
    boolean isDirect = reader == root;
    Long endMillis = isDirect ? null : findEndMillis(reader);
    Function<Writer, Optional<Node>> findSuccessor =
        writer ->
            findNode(writer, isDirect)
                .filter(node -> !node.jobId.equals(reader.jobId))
                .filter(node -> endMillis == null || node.startMillis.get() < endMillis)
                .filter(node -> mayFollow(node, writer.isOrdered(), reader));
    return mapConcurrently(listWriters(reader, reader.otherScans, false), findSuccessor).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /** The times decide where the table cannot, as for a drop, a procedure or an expired write. */
  private boolean mayFollow(Node writer, boolean isOrdered, Node reader) {
    boolean isChanged = writer.views.findMissedWrite(reader.views) != null;
    for (TableTarget target : writer.targets) {
      for (TableScan scan : reader.otherScans) {
        if (scan.isChangedBy(target)) {
          // A rename is later than its transaction's outcome.
          if (scan.getRead().isRenamedBy(target)
              || (isOrdered && !scan.getRead().isChangedByDefinition(target))) {
            return true;
          }
          isChanged = true;
        }
      }
    }
    Long endMillis = isChanged ? findEndMillis(writer) : null;
    return isChanged && (endMillis == null || reader.startMillis.get() < endMillis);
  }

  /** Returns null until {@code node} has ended. */
  private @Nullable Long findEndMillis(Node node) {
    String outcomeUri = new TransactionDirectory(store, node.uri).getOutcomeUri();
    return tryRead(false, () -> store.findObject(outcomeUri))
        .map(JobTimes::getEndMillis)
        .orElse(null);
  }

  /**
   * Most pipelines have no cycle of tables. One transaction for each set of read tables shows that,
   * however often its job has run.
   */
  private boolean mayHaveCycle() {
    Set<String> readSets = new HashSet<>();
    Set<String> locations = new HashSet<>();
    Deque<Node> readers = new ArrayDeque<>(List.of(root));
    for (Node reader = readers.poll(); reader != null; reader = readers.poll()) {
      boolean isDirect = reader == root;
      List<TableScan> scans =
          isDirect
              ? root.otherScans
              : reader.scans.stream()
                  .filter(scan -> locations.add(scan.getTableLocation()))
                  .toList();
      for (Writer writer : listWriters(reader, scans, !isDirect)) {
        Node sample =
            readSets.contains(writer.readSet()) ? null : findNode(writer, isDirect).orElse(null);
        if (sample != null) {
          if (hasReadTarget(sample)) {
            return true;
          }
          readSets.add(writer.readSet());
          readers.add(sample);
        }
      }
    }
    return false;
  }

  private boolean hasReadTarget(Node node) {
    return node.scans.stream().anyMatch(root::writesTable)
        || node.views.reads().stream().anyMatch(root::writesView);
  }

  private List<Writer> listWriters(Node reader, List<TableScan> scans, boolean includesAll) {
    boolean isDirect = reader == root;
    Function<TableScan, List<Writer>> listing =
        scan ->
            tables
                .loadOnce(
                    scan.getTableLocation() + " " + scan.getRead().catalogUrl(),
                    () -> tryRead(isDirect, () -> new InputWriters(store, scan.getRead())))
                .flatMap(
                    table ->
                        tryRead(
                            isDirect,
                            () ->
                                includesAll
                                    ? table.listAllWriters(scan)
                                    : table.listLaterWriters(scan, reader.startMillis::get)))
                .orElse(List.of());
    return Stream.concat(
            mapConcurrently(scans, listing).stream(),
            mapConcurrently(
                reader.views.reads(), read -> listViewWriters(read, isDirect, includesAll))
                .stream())
        .flatMap(List::stream)
        .toList();
  }

  private List<Writer> listViewWriters(ViewRead read, boolean isDirect, boolean includesAll) {
    String uri = read.announcementRoot();
    return uri == null
        ? List.of()
        : viewWriters
            .loadOnce(uri, () -> tryRead(isDirect, () -> new ViewWriters(store, uri)))
            .map(view -> view.listWriters(includesAll ? 0 : read.version().versionId()))
            .orElse(List.of());
  }

  /** A request to a file is fast, and a hung one would keep the carrier of a virtual thread. */
  private <T, R> List<R> mapConcurrently(List<T> values, Function<T, R> function) {
    return Stream.concat(
                root.otherScans.stream().map(TableScan::getTableLocation),
                root.views.reads().stream()
                    .flatMap(read -> Stream.ofNullable(read.announcementRoot())))
            .anyMatch(Uris::isLocal)
        ? values.stream().map(function).toList()
        : values.stream()
            .gather(Gatherers.mapConcurrent(CONCURRENT_REQUEST_COUNT, function))
            .toList();
  }

  private Optional<Node> findNode(Writer writer, boolean isDirect) {
    return tryRead(isDirect, writer.uri())
        .flatMap(
            uri ->
                nodes.loadOnce(
                    uri,
                    () ->
                        tryRead(isDirect, new TransactionDirectory(store, uri)::findRecord)
                            .map(record -> createNode(record, isDirect))))
        .filter(node -> !node.jobId.equals(root.jobId));
  }

  /** Only a {@link ViewTransaction} changes views. Its filters are in the job's other records. */
  private Node createNode(TransactionRecord record, boolean isDirect) {
    if (!record.updates().isEmpty()) {
      return new Node(store, record, record.inputs(), record.views().removeWrites());
    }
    TransactionDirectory first =
        new TransactionDirectory(store, record.job().transactionUris().getFirst());
    TransactionRecord source =
        record.index() == 0 ? record : tryRead(isDirect, first::findRecord).orElse(record);
    return new Node(store, record, source.inputs(), record.views());
  }

  /**
   * A commit waits for an outage of its own inputs. It may have neither credentials for the inputs
   * of other jobs nor a route to them, and those of its own may permit no listing.
   */
  public static <T> Optional<T> tryRead(boolean isDirect, Supplier<? extends @Nullable T> read) {
    try {
      return Optional.ofNullable(read.get());
    } catch (LinealException e) {
      if (isDirect && e.getCode().getCategory() == ErrorCode.Category.TRANSIENT) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
