/** Expires snapshots, and deletes the files that only they name. */
@NullMarked
package io.lineal.table.expiry;

import org.jspecify.annotations.NullMarked;
