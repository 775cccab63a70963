# A view with one seeded call was refused as a repeated seed

Script: `scripts-11-single-seeded-call-refused-as-repeated`. Found by a model that tested scripts.

A view that excludes the rows of a table, into which the script inserts the view's sample, is analyzed again for the next statement.
Equal draws would make a second sample empty, and independent ones would change the view, so the refusal stays. Its advice was to use a view; it now names a remedy that works.

Test: `SeededSplitTest.refusalOfAViewThatReadsItsOwnSampleNamesARemedyThatWorks`.
