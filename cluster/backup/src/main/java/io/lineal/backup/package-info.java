/** Backups and restores of a cluster's state and tables. */
package io.lineal.backup;
