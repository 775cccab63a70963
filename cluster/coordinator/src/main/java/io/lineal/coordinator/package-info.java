/** Coordinator process. */
package io.lineal.coordinator;
