/**
 * Routes each event to a handler, which records facts, and then has the reconcilers and the
 * dispatcher derive the next commands. The package depends on all others, and none depends on it.
 */
package io.lineal.scheduler.leader;
