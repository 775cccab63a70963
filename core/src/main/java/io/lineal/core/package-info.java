/** Types, columnar pages, plan and message records, error codes. */
package io.lineal.core;
