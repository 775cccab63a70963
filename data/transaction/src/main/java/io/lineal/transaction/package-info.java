/**
 * The commit protocol. It uses only a {@code Store} and a {@link TableCatalog}, so the simulator
 * runs the same code. {@link Transaction} describes the steps.
 */
package io.lineal.transaction;
