/** Annotations for the tests of all modules. */
package io.lineal.testsupport;
