/** Store interface, file and S3 implementations, fenced log. */
package io.lineal.storage;
