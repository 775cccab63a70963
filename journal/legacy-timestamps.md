# Legacy Parquet timestamps before 1900

## Problem

Spark rebases these timestamps with a table of zone offsets that it generated once and ships. Lineal computed the same offsets from the JDK, and
the first tests showed a difference only in `Asia/Manila`. That was too hopeful: against `RebaseDateTime.rebaseJulianToGregorianMicros` of Spark 4.3.0,
38 of the 632 zone ids of JDK 25 (time zone database 2026a) differed. `Asia/Almaty` and `CET` were off by an hour, `America/Yellowknife` by 7.5 hours, and values near
the calendar reform by ten days. The JDK applies a zone's current standard offset before 1900, so any later change of that offset adds a zone.

## Options

| Option | Outcome |
| --- | --- |
| Refuse values before 1900 in the 38 zones | Not built. The list depends on the JDK that runs the job |
| Refuse them in every zone but UTC | Not built. It refuses the common placeholder `0001-01-01` |
| Depend on `spark-sql-api` for its table | Not built. It adds a Scala library for one resource |
| **Keep the offsets that Spark's table implies** | Chosen |

`legacy-zones.properties` has one line for each zone of Spark's `julian-gregorian-rebase-micros.json`. The writer's offset is the distance of the zone's first switch from
Julian `0001-01-01T00:00Z`. The corrections are the table's differences from 1582-10-15 to 1900; the earlier ones follow from the first correction and the calendar.
As in Spark, other zone ids and years before 1 use the JDK.

## Result

10,109,011 values in 635 zone ids gave no difference from Spark 4.3.0. They were taken around every switch of Spark's table and every transition of the JDK, and at random from about 160 BC to 1900.
