/** The keys of job settings, in one class per area. A new key also goes in its {@code KEYS}. */
package io.lineal.core.settings;
