package io.lineal.core.table;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A change of a warehouse's names, namespaces or views. Applying it again has no effect. An
 * identifier consists of the levels of a namespace and a name, in the catalog's letter case.
 */
public sealed interface CatalogChange {
  /** In a job's error, precedes the changes that the job has applied. */
  String APPLIED_NOTICE = " Already applied: ";

  /** One version of a view. */
  record ViewVersion(String uuid, int versionId) {}

  /** Returns the change as the start of its statement, such as "DROP VIEW n.v". */
  String describeChange();

  record CreateNamespace(List<String> levels, Map<String, String> properties)
      implements CatalogChange {
    @Override
    public String describeChange() {
      return "CREATE NAMESPACE " + String.join(".", levels);
    }
  }

  /** {@code mustExist} is false if the job's own table or view creates the namespace. */
  record UpdateNamespace(List<String> levels, PropertyChange properties, boolean mustExist)
      implements CatalogChange {
    @Override
    public String describeChange() {
      return "ALTER NAMESPACE " + String.join(".", levels);
    }
  }

  record DropNamespace(List<String> levels) implements CatalogChange {
    @Override
    public String describeChange() {
      return "DROP NAMESPACE " + String.join(".", levels);
    }
  }

  /** Removes the table at {@code address} if a commit has marked it as dropped. */
  record RemoveTable(String name, String address, boolean purges) implements CatalogChange {
    @Override
    public String describeChange() {
      return "DROP TABLE " + name;
    }
  }

  /**
   * @param uuid null if the job creates the table, as {@code name}
   * @param base has the references that must be as the job has left them; null if the job creates
   *     the table, and up to release 0.4.0
   */
  record RenameTable(
      String name,
      @Nullable String uuid,
      List<String> source,
      List<String> destination,
      @Nullable TableBase base)
      implements CatalogChange {
    public RenameTable withBase(@Nullable TableBase newBase) {
      return new RenameTable(name, uuid, source, destination, newBase);
    }

    @Override
    public String describeChange() {
      return "ALTER TABLE %s RENAME TO %s"
          .formatted(String.join(".", source), String.join(".", destination));
    }
  }

  /**
   * Replaces the version {@code base} of a view, or creates the view if that is null.
   *
   * @param acceptsEqual whether another writer's version with this definition fulfills the change;
   *     false for the copy of a renamed view, since two swaps are not one, and in a plan of 0.4.0
   */
  record SetView(
      List<String> identifier,
      @Nullable ViewVersion base,
      ViewDefinition definition,
      boolean acceptsEqual)
      implements CatalogChange {
    @Override
    public String describeChange() {
      return (base == null ? "CREATE VIEW " : "REPLACE VIEW ") + String.join(".", identifier);
    }
  }

  /**
   * @param base null for a view that the job has created
   * @param mustExist false after IF EXISTS, and in a plan of release 0.4.0
   */
  record DropView(List<String> identifier, @Nullable ViewVersion base, boolean mustExist)
      implements CatalogChange {
    @Override
    public String describeChange() {
      return describeDrop(String.join(".", identifier));
    }

    public static String describeDrop(String name) {
      return "DROP VIEW " + name;
    }
  }
}
