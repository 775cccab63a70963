package io.lineal.planner.analyzer.query;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.Catalog;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.parser.Frame;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.session.CacheState;
import io.lineal.planner.session.CacheUsage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the plans of a session's cached relations by scans of their stored rows. The original is
 * still analyzed, because the qualifiers of its columns remain valid. A relation that is not stored
 * keeps its plan, and the session runs no script until it has stored all that the script reads.
 */
public final class CachedRelations {
  private record Unstored(String key, Relation rows) {}

  private static final Set<String> READER_OPERATORS = Set.of("files", "query", "to_schema");

  final DrawInputs drawInputs = new DrawInputs();
  private final SourceReads sourceReads = new SourceReads();
  private final CacheState state;

  /** The keys of the DataFrame steps that may keep a listing, by a column of each scan below. */
  private final SetMultimap<ColumnReference, String> readerKeysByColumn = HashMultimap.create();

  private final List<Unstored> unstored = new ArrayList<>();
  private final List<CacheUsage.Name> names = new ArrayList<>();
  private final Set<ColumnReference> notNullColumns = new HashSet<>();

  /** The plan whose rows each scanned table stores. A checkpoint's table has none. */
  private final Map<Catalog.Table, List<LogicalNode>> originalsByTable = new HashMap<>();

  CachedRelations(CacheState state) {
    this.state = state;
  }

  Set<ColumnReference> getNotNullColumns() {
    return notNullColumns;
  }

  public boolean hasUnstoredRead() {
    return !unstored.isEmpty();
  }

  public boolean isCached(@Nullable String key) {
    return key != null && state.entries().containsKey(key);
  }

  /** Records the target of CACHE, UNCACHE or REFRESH. */
  public void addName(SqlIdentifier givenName, Namespace namespace) {
    NameResolver resolver = namespace.getNames();
    View view = namespace.getViews().findTemporaryView(givenName);
    String name = Namespace.getKey(view != null ? givenName : resolver.resolveName(givenName));
    names.add(
        new CacheUsage.Name(
            name,
            view != null,
            view == null
                ? formatTableKey(
                    Namespace.getKey(resolver.applyAuditBranch(resolver.resolveName(givenName))))
                : Objects.requireNonNullElse(view.findStepKey(), CacheUsage.VIEW_PREFIX + name)));
  }

  String formatTableKey(String name) {
    return CacheUsage.TABLE_PREFIX + state.scope() + name;
  }

  /** Returns the rows of a DataFrame step, which come from the session if it has stored them. */
  public FrameRows substituteStep(Frame.Step step, FrameRows original, QueryContext context) {
    String key = step.findKey();
    if (key == null) {
      return original;
    }
    if (READER_OPERATORS.contains(step.operator())) {
      for (LogicalNode node : Plans.listAllNodes(List.of(original.getPlan()))) {
        if (node instanceof LogicalNode.Scan scan && !scan.columns().isEmpty()) {
          readerKeysByColumn.put(scan.columns().getFirst(), key);
        }
      }
    }
    FrameRows rows = substituteDrawInput(key, original, step.id(), context);
    // The columns that a cached step has dropped are not stored, so no reader can use them.
    return isCached(key)
        ? new FrameRows(substituteRows(key, rows.relation(), step.id(), context))
        : rows;
  }

  FrameRows substituteDrawInput(String id, FrameRows original, SqlNode node, QueryContext context) {
    String prefix = DrawInputs.formatKeyPrefix(id);
    if (state.entries().keySet().stream().anyMatch(key -> key.startsWith(prefix))) {
      String key = drawInputs.formatKey(id, original, context);
      if (isCached(key)) {
        CacheState.Entry entry = Objects.requireNonNull(state.entries().get(key));
        if (entry.layout() == null) {
          unstored.add(new Unstored(key, DroppedColumns.appendColumns(original)));
          return original;
        }
        FrameRows stored =
            DroppedColumns.restoreColumns(
                readTable(
                    entry.location(), entry.layout(), List.of(original.getPlan()), node, context),
                original);
        sourceReads.addStoredRows(stored.getPlan(), original.getPlan(), true);
        return new FrameRows(
            replaceColumns(original.relation(), stored.relation(), node), stored.dropped());
      }
    }
    drawInputs.addCandidate(id, original);
    return original;
  }

  /** Returns {@code original} itself unless the relation with {@code key} is stored. */
  Relation substituteRows(
      @Nullable String key, Relation original, SqlNode node, QueryContext context) {
    if (key == null || !isCached(key)) {
      return original;
    }
    CacheState.Entry entry = state.entries().get(key);
    if (entry == null || entry.layout() == null) {
      unstored.add(new Unstored(key, original));
      return original;
    }
    Relation stored =
        readTable(entry.location(), entry.layout(), List.of(original.plan()), node, context);
    if (state.filledKeys().contains(key)) {
      sourceReads.addStoredRows(stored.plan(), original.plan(), false);
    }
    return replaceColumns(original, stored, node);
  }

  private static Relation replaceColumns(Relation original, Relation stored, SqlNode node) {
    List<NamedColumn> columns = original.namedColumns();
    // The hidden file names are stored only if the action that filled the cache could read them.
    if (columns.size() != stored.namedColumns().size()) {
      columns = Lists.filter(columns, column -> !FileNameTable.isFileName(column));
      stored =
          new Relation(
              stored.plan(),
              Lists.filter(
                  stored.namedColumns(), column -> !column.name().equals(FileNameTable.CALL_TEXT)));
    }
    List<ColumnReference> storedColumns = stored.getColumns();
    List<String> expected = Lists.map(stored.namedColumns(), CachedRelations::formatColumn);
    List<String> actual = Lists.map(columns, CachedRelations::formatColumn);
    if (!expected.equals(actual)) {
      throw SqlErrors.createInvalid(
          node,
          "The cached rows have the columns %s, but their query now has %s; call unpersist or clearCache"
              .formatted(expected, actual));
    }
    return new Relation(
        original.plan() instanceof LogicalNode.BroadcastHint
            ? new LogicalNode.BroadcastHint(stored.plan())
            : stored.plan(),
        Streams.zip(columns.stream(), storedColumns.stream(), NamedColumn::withColumn).toList());
  }

  public Relation readCheckpoint(String key, SqlNode node, QueryContext context) {
    CacheState.Entry entry = state.entries().get(key);
    if (entry == null || entry.layout() == null) {
      throw CacheTables.createMissingError(key);
    }
    Objects.requireNonNullElse(entry.layout().literalNames(), List.<String>of())
        .forEach(context.namespace().literalNames::addName);
    return readTable(entry.location(), entry.layout(), List.of(), node, context);
  }

  /** {@code outputs} supplies the plans of the script's outputs. */
  public CacheUsage describeUsage(
      @Nullable Relation result, Supplier<List<LogicalNode>> outputs, QueryContext context) {
    Set<String> resultSources = result == null ? Set.of() : listSources(List.of(result.plan()));
    // The job of a cache runs only the draws of its own relation.
    DrawInputs.Candidate input =
        drawInputs.findNext(
            unstored.isEmpty() ? outputs : () -> List.of(unstored.getFirst().rows().plan()));
    Unstored next =
        input != null
            ? new Unstored(
                drawInputs.formatKey(input.id(), input.rows(), context),
                DroppedColumns.appendColumns(input.rows()))
            : unstored.stream().findFirst().orElse(null);
    if (next == null) {
      return new CacheUsage(null, names, resultSources);
    }
    CacheState.Entry entry = state.entries().get(next.key());
    boolean isOptional = entry == null || entry.isOptional();
    LogicalNode plan = next.rows().plan();
    List<String> versions =
        isOptional
                && RepeatableRows.findOrigin(plan, null) == null
                && !next.key().startsWith(CacheUsage.DRAW_INPUT_PREFIX)
            ? List.copyOf(drawInputs.listVersions(plan))
            : null;
    return new CacheUsage(
        new CacheUsage.Missing(
            next.key(),
            CacheTables.describeLayout(next.rows(), isOptional, versions, context),
            listSources(List.of(plan))),
        names,
        resultSources);
  }

  /** Returns outputs that only scan the tables from which {@code writes} have stored rows. */
  public List<QueryOutput> createSourceReads(List<QueryOutput> writes) {
    return Lists.map(
        sourceReads.listReads(writes),
        plan ->
            new QueryOutput(
                plan, List.of(), new StageOutput.Discard(), writes.getFirst().commitGroup()));
  }

  /** Returns the write that replaces the script's outputs, if the job is to store a relation. */
  public @Nullable QueryOutput createTargetWrite(Catalog catalog, QueryContext context) {
    if (state.targetKey() == null) {
      return null;
    }
    if (unstored.isEmpty() || !unstored.getFirst().key().equals(state.targetKey())) {
      throw new LinealException(
          ErrorCode.INPUT_CHANGED, "A view changed while a cached relation was planned; try again");
    }
    // An audit would divert the rows to a branch, or leave them unpublished.
    var _ = context.namespace().getNames().getMetastore().getSnapshots().setAudit("", "");
    return CacheTables.createWrite(
        unstored.getFirst().rows(),
        Objects.requireNonNull(state.entries().get(state.targetKey())),
        catalog,
        context);
  }

  private Relation readTable(
      String location,
      CacheState.Layout layout,
      List<LogicalNode> originals,
      SqlNode node,
      QueryContext context) {
    Relation stored = CacheTables.readTable(location, layout, node, context);
    for (LogicalNode plan : Plans.listNodes(stored.plan())) {
      if (plan instanceof LogicalNode.Scan scan) {
        originalsByTable.putIfAbsent(scan.table(), originals);
        if (layout.sourceVersions() != null) {
          drawInputs.addCache(scan.name(), layout.sourceVersions());
        }
      }
    }
    return stored;
  }

  private Set<String> listSources(List<LogicalNode> plans) {
    Set<String> sources = new HashSet<>();
    for (LogicalNode node : Plans.listAllNodes(plans)) {
      if (node instanceof LogicalNode.SharedRead read) {
        sources.add(CacheUsage.VIEW_PREFIX + read.source().getName());
      } else if (node instanceof LogicalNode.Scan scan) {
        List<LogicalNode> originals = originalsByTable.get(scan.table());
        if (originals != null) {
          sources.addAll(listSources(originals));
        } else {
          sources.add(CacheUsage.TABLE_PREFIX + scan.name());
          sources.addAll(scan.table().listLocations());
          scan.columns().stream()
              .flatMap(column -> readerKeysByColumn.get(column).stream())
              .forEach(key -> sources.add(CacheUsage.READER_PREFIX + key));
        }
      }
    }
    return sources;
  }

  private static String formatColumn(NamedColumn column) {
    return column.name() + " " + column.column().type();
  }
}
