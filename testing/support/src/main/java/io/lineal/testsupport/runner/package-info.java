/** Runs the tests of all modules from one queue of JVMs. See journal/test-runner.md. */
package io.lineal.testsupport.runner;
