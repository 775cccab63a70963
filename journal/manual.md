# A manual whose commands are tested

**Problem.** A model that read release 0.3.0 as a newcomer found a specification of 48,000 words and no guide. Two thirds of the README were known issues, and it never said why a retry corrupts a job with random numbers.
The changelog had grown to 10,400 words, most of them upgrade steps and single fixes.

| Choice | Alternative | Reason |
| --- | --- | --- |
| A guide of five pages and 3,300 words, as one shell session | Pages that each start their own cluster | One cluster and one input keep the test at about 100 s, on a loaded machine. Most of it is the start of about 40 JVMs |
| `GuideTest` extracts the blocks, and compares the printed lines | A copy of the commands in a test | A copy stays green when the page is wrong. Exit codes alone would miss a changed message or count |
| The commands for several machines stay in the reference | Placeholders in the guide | Every block of the guide can then be run as it is |
| The reference is divided by topic, and hardly shortened | Cutting it to the length of the guide | Nearly every sentence is a limit or a refusal that a test checks. The page on tables had 6,600 words and six subjects |
| The release archive has the journal, 2 MB | Removing links at packaging | The pages in the archive are those of the checkout, and one test checks both |

**What running the commands found.** `generate` printed the tables' locations in a scratch directory that it had already deleted. Two anchors were dead, and two pages linked to source files that the archive lacks.
A search of the code for each identifier in the pages found one snapshot property that no longer exists.
