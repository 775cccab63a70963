package io.lineal.table.catalog;

import com.google.common.collect.Maps;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.PropertyChange;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Uris;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewMetadataParser;

/**
 * What a backup keeps of a catalog service. Two equal images show that it did not change in
 * between.
 *
 * @param url as in {@code --warehouse}
 * @param namespaces each one after its parent
 * @param counterMarks the sorted names of its {@link CounterMarks}
 */
public record CatalogImage(String url, List<NamespaceImage> namespaces, List<String> counterMarks) {
  /** A backup of release 0.4.1 has no marks. */
  public CatalogImage {
    counterMarks = Objects.requireNonNullElse(counterMarks, List.of());
  }

  /**
   * @param metadataLocations the current metadata file of each table, by its name
   * @param views the JSON of each view's metadata, by its name
   */
  public record NamespaceImage(
      List<String> levels,
      Map<String, String> properties,
      Map<String, String> metadataLocations,
      Map<String, String> views) {
    Namespace toNamespace() {
      return Namespace.of(levels.toArray(String[]::new));
    }
  }

  public record Loaded(CatalogImage image, Map<String, TableMetadata> tablesByName) {}

  public static Loaded loadCatalog(String url, CatalogClient client) {
    Loaded loaded =
        new Loaded(
            new CatalogImage(url, new ArrayList<>(), listCounterMarks(client)),
            new LinkedHashMap<>());
    addChildren(client, Namespace.empty(), loaded);
    return loaded;
  }

  private static List<String> listCounterMarks(CatalogClient client) {
    CounterMarks marks = client.openCounterMarks();
    Set<String> names = marks == null ? null : marks.listNames();
    return names == null ? List.of() : names.stream().sorted().toList();
  }

  /** Must follow {@link #restoreCatalog}, which creates the namespace of the marks. */
  public void restoreCounterMarks(CatalogClient client) {
    CounterMarks marks = client.openCounterMarks();
    List<String> names = listCounterMarks(client);
    if (marks != null && !names.equals(counterMarks)) {
      marks.updateNames(
          counterMarks, names.stream().filter(name -> !counterMarks.contains(name)).toList());
    }
  }

  /** Refuses a catalog that has another version of one of these tables or views. */
  public void checkNamesAreFree(CatalogClient client) {
    for (NamespaceImage namespace : namespaces) {
      namespace
          .metadataLocations()
          .forEach(
              (name, location) -> {
                TableIdentifier identifier = TableIdentifier.of(namespace.toNamespace(), name);
                TableMetadata table = client.openTable(identifier).loadMetadata();
                if (table != null && !location.equals(table.metadataFileLocation())) {
                  throw createRefusal(identifier);
                }
              });
      namespace
          .views()
          .forEach(
              (name, json) -> {
                TableIdentifier identifier = TableIdentifier.of(namespace.toNamespace(), name);
                ViewMetadata view = client.loadView(identifier);
                if (view != null
                    && !view.currentVersion()
                        .representations()
                        .equals(
                            ViewMetadataParser.fromJson(json).currentVersion().representations())) {
                  throw createRefusal(identifier);
                }
              });
    }
  }

  /** Gives the namespaces the properties of this image, and drops the empty ones that it lacks. */
  public void revertNamespaces(CatalogClient client) {
    revertChildren(
        client, Namespace.empty(), Maps.uniqueIndex(namespaces, NamespaceImage::toNamespace));
  }

  private static void revertChildren(
      CatalogClient client, Namespace parent, Map<Namespace, NamespaceImage> images) {
    for (String level : client.listNamespaces(parent)) {
      Namespace namespace = CatalogNames.appendLevel(parent, level);
      Map<String, String> properties = client.loadNamespace(namespace);
      if (properties == null) {
        continue;
      }
      revertChildren(client, namespace, images);
      NamespaceImage image = images.get(namespace);
      if (image != null) {
        client.updateNamespace(
            namespace,
            PropertyChange.compareProperties(properties, image.properties()),
            true,
            createContext());
      } else if (client.listNamespaces(namespace).isEmpty()
          && client.listTables(namespace).isEmpty()
          && client.listViews(namespace).isEmpty()) {
        client.dropNamespace(namespace, createContext());
      }
    }
  }

  /**
   * The jobs repeat their drops and renames with the same transit names, which their first run has
   * fenced. Must precede {@link #restoreCatalog}, which reuses the names that they have freed.
   */
  public void releaseTransitNames(CatalogClient client, List<String> jobIds) {

    for (NamespaceImage image : namespaces) {
      if (!jobIds.isEmpty() && client.loadNamespace(image.toNamespace()) != null) {
        client.releaseTransitNames(image.toNamespace(), jobIds);
      }
    }
  }

  /** Creates the namespaces, tables and views that the catalog lacks. */
  public void restoreCatalog(CatalogClient client) {
    for (NamespaceImage image : namespaces) {
      Namespace namespace = image.toNamespace();
      if (client.loadNamespace(namespace) == null) {
        client.createNamespace(namespace, image.properties(), createContext());
      }
      image
          .metadataLocations()
          .forEach(
              (name, location) -> {
                TableIdentifier identifier = TableIdentifier.of(namespace, name);
                if (client.openTable(identifier).loadMetadata() == null) {
                  client.registerTable(identifier, location);
                }
              });
      image
          .views()
          .forEach(
              (name, json) -> {
                TableIdentifier identifier = TableIdentifier.of(namespace, name);
                if (client.loadView(identifier) == null) {
                  client.commitView(
                      identifier,
                      null,
                      IcebergViews.createRestoredView(ViewMetadataParser.fromJson(json)),
                      createContext());
                }
              });
    }
  }

  private static void addChildren(CatalogClient client, Namespace parent, Loaded loaded) {
    for (String level : client.listNamespaces(parent).stream().sorted().toList()) {
      Namespace namespace = CatalogNames.appendLevel(parent, level);
      Map<String, String> properties = client.loadNamespace(namespace);
      if (properties == null) {
        continue;
      }
      Map<String, String> locations = new LinkedHashMap<>();
      for (String name : client.listTables(namespace)) {
        TableIdentifier identifier = TableIdentifier.of(namespace, name);
        TableMetadata table = client.openTable(identifier).loadMetadata();
        if (table != null) {
          locations.put(name, table.metadataFileLocation());
          loaded.tablesByName().put(identifier.toString(), table);
        }
      }
      Map<String, String> views = new LinkedHashMap<>();
      for (String name : client.listViews(namespace)) {
        ViewMetadata view = client.loadView(TableIdentifier.of(namespace, name));
        if (view != null) {
          views.put(name, ViewMetadataParser.toJson(view));
        }
      }
      loaded
          .image()
          .namespaces()
          .add(new NamespaceImage(List.of(namespace.levels()), properties, locations, views));
      addChildren(client, namespace, loaded);
    }
  }

  /** A restore has no successor that would need the records of its requests. */
  private static ChangeContext createContext() {
    return new ChangeContext(
        new MemoryStore(),
        Uris.formatPlaceholderUri("restore/requests"),
        UUID.randomUUID().toString(),
        0,
        () -> {});
  }

  private static LinealException createRefusal(TableIdentifier identifier) {
    return new LinealException(
        ErrorCode.INVALID_ARGUMENT,
        "The catalog has another version of %s than the backup; remove it from the catalog"
            .formatted(identifier));
  }
}
