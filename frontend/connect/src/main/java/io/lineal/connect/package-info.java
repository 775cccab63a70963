/** The Spark Connect server: it runs the plans of PySpark and JDBC clients as jobs. */
package io.lineal.connect;
