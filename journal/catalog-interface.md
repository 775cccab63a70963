# One interface for all catalogs

## Problem

A review of 0.4.1 counted 50 tests for a REST catalog in 29 files. Three interfaces (`Warehouse`, `CatalogClient`, `MetadataCatalog`) described a catalog, yet callers cast to the two implementations for creation, renames, version hints and credentials. Eight packages of `table` formed one cycle. Glue and the Hive metastore would each have added a third branch everywhere.

## Decision

`CatalogClient` is the catalog, `CatalogTable` its handle of one table, and `CatalogRegistry` opens both. Each former cast became a capability, or a method whose default suits a catalog that swaps a metadata pointer. A test's in-memory catalog implements 5 methods of the table and 10 of the client, and runs transactions, `DELETE`, `ALTER`, expiry and `DROP`.

| Option | Result |
| --- | --- |
| One flat interface, with the table's address in each call | Rejected. A handle has state between a load and its commit: the last dropped version in a directory, and the server's clock in REST. And a recovering process has only the address, whereas a REST client first needs the configuration |
| Iceberg's `Catalog` and `TableOperations` | Rejected. Their commit cannot take a test that recognizes the change after a lost reply; see [commit-protocol](commit-protocol.md) |
| A list of providers in Java | Rejected. The registry would depend on the implementations, which depend on its package, and a test could add none. `ServiceLoader` has neither problem |
| Capabilities on the provider | Rejected. Nessie, Unity and Glue all speak REST and differ, so the opened catalog or table answers |

A service's table address keeps the form `CATALOG/namespaces/NAMESPACE/tables/NAME`, because logs store it, and two host names of one catalog are compared by that suffix.

A wrong guess: moving `SnapshotWriter` up to `commit` seemed to end the cycle with `conflict`. But read validation stages a trial snapshot, and staging checked conflicts, so they called each other. The writer's callers now check first. Exports needed snapshot expiry, so that became a package below them.

The gain is in structure, not size: `table` has several hundred lines more, mostly interface comments and providers.

## Iceberg's OAuth2 client

The review proposed `OAuth2Manager` in place of `OAuthSession`, to save about 150 lines. Version 1.12.0 was run with its defaults against a local token server.

| Lineal's documented behavior | `OAuth2Manager` |
| --- | --- |
| No error has a credential | The server repeated the form in `error_description`, and the exception had `client_secret=SECRET` |
| Renewal after half of the lifetime | After 3.6 of 4 s, by a token exchange instead of the client credentials grant |
| A 401 or 419 renews the token, and the request is sent again | `AuthSession` has only `authenticate` and `close`, so nothing can report a refused token |

Wrappers could restore each point, but they would be the present class of 91 lines. `RenewedValue` would stay too, for vended credentials. So the client stays.
