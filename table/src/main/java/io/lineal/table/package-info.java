/** Table resolution, Iceberg commit, cleanup. */
package io.lineal.table;
