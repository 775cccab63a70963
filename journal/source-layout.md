# Source layout

## Problem

Release 0.4.1 had 27 top-level directories. Eight of the nine packages of `table` formed one cycle, `PackageCycleTest` tolerated 19 dependencies, and 33 class names occurred more than once.
Six switches and tables named each file format, and the coordinator read the system clock in 76 places.

## Decisions

| Subject | Options | Choice |
| --- | --- | --- |
| Moving classes | Text replacement; a script on javac's trees | The script. It resolves each name, so a rename of `Worker` spares the other `Worker` and the word in comments. It changed 976 files in 14 s, and made 593 declarations public |
| Stored names | An annotation with the stored name on each record; a checked-in list | The list (`StoredNamesTest`, 1,101 names). A rename is rare, and can add an annotation then. `SplitManifest` keeps its name, because plans store it |
| File formats | An enum with a registry; an open identifier with a registry | The identifier, so that a new format changes one file. Its instances are interned: with a record, the existing comparisons by `==` would have compiled and been false after a replay |
| The clock | A static accessor; a constructor parameter | The parameter, from `LeaderContext`. Shutdown waits, `explain`, and commands that run no coordinator name the system clock explicitly |
| SQL and DataFrames nest in each other | One package; an interface | `FrameScope`, which the DataFrame analyzer implements |
| Waiting for futures | One helper for all modules | Only for callers that rethrow an `Error` and report an interrupt as a cancellation. The coordinator's helper stays, because an interrupted request there has an unknown outcome |

## Failures

- The script moves no resources. Two tables of the analyzer stayed behind, and every job failed at its first function call.
- The first full run after the move failed in a test that the move had not touched: `ParallelTasks.mapAll` threw the first failure while other tasks still ran, so an export's cleanup could precede one of its writes. It now awaits all started tasks.

## Not done

`TableScan.options` still carries typed values as strings. The detection of write skew added three keys to it during this change, so its migration was postponed until they are stable.
