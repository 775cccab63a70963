package io.lineal.table.catalog.rest;

import io.lineal.core.Serialization;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.rest.RestClient.Response;
import io.lineal.table.location.TableDefinition;
import io.lineal.transaction.CommitBlockedException;
import io.lineal.transaction.CommitRejectedException;
import io.lineal.transaction.CreationAttempts;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A name in the namespace of {@code target} that one attempt to create {@code target} uses. */
record TransitTable(RestTable target, String name) {
  static TransitTable createUnique(RestTable target) {
    return new TransitTable(target, CreationAttempts.formatTransitName(UUID.randomUUID()));
  }

  /**
   * Renames a table that does not exist. Unlike the catalog's list of endpoints, the reply also
   * shows what a gateway and the token allow.
   */
  static boolean canRename(RestTable target, List<String> levels) {
    Response response =
        RestClient.sendRepeatable(
            "POST",
            target.getPrefixUrl() + "/tables/rename",
            createUnique(target).encodeRename(levels, createUnique(target).name()),
            Map.of());
    if (!response.isRejection() && response.status() != 501) {
      throw RestTable.createOutageException(response);
    }
    return response.status() == 404
        && "NoSuchTableException".equals(response.findText("/error/type"));
  }

  RestTable openCatalog() {
    return target.openSibling(name);
  }

  Response sendRename(List<String> levels) {
    String destinationName =
        TableDefinition.decodePercentEscapes(Uris.getFileName(target.getAddress()));
    try {
      return RestClient.postRequest(
          target.getPrefixUrl() + "/tables/rename", encodeRename(levels, destinationName));
    } catch (RestClient.UnusableTokenException e) {
      throw new CommitRejectedException(e);
    }
  }

  /** Returns false if the table is missing. The files stay, because other attempts share them. */
  boolean dropTable() {
    Response response =
        RestClient.deleteResource(openCatalog().getAddress() + "?purgeRequested=false");
    if (response.status() != 204 && !response.isCatalogError(404)) {
      throw response.isRejection()
          ? CommitBlockedException.translateReadFailure(response.createException())
          : RestTable.createOutageException(response);
    }
    return response.status() == 204;
  }

  private byte[] encodeRename(List<String> levels, String destinationName) {
    return Serialization.JSON
        .valueToTree(
            Map.of(
                "source", Map.of("namespace", levels, "name", name),
                "destination", Map.of("namespace", levels, "name", destinationName)))
        .toString()
        .getBytes(StandardCharsets.UTF_8);
  }
}
