/** HTTP API records and the Java client. */
package io.lineal.client;
