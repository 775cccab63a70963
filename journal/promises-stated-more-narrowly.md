# Five statements about tables that differ from release `ac5a70b3`

A model compared the manuals of both versions. None of the earlier statements can return.

| The release said | Now | Why it stays |
| --- | --- | --- |
| Names ignore letter case | Of several spellings the exact one is used, and a table is no namespace | The release did the same with existing directories. It let one script create `shop` and an unreadable `shop.daily` |
| A field that a file lacks is NULL | An identity partition supplies it, and a nested one is refused | NULL is a wrong answer there (`reports-3-nested-identity-partition`) |
| HTTP 400 or 404 fails the job with the catalog's message | It has that message, but `OUTCOME_UNKNOWN` if the commit cannot be revoked | [A status decides nothing](bugs/commits/error-body-decides-commit.md). A refused definition is a plain failure again |
| A denied commit fails with `ACCESS_DENIED` and its files are deleted | Only if it was not sent, or the table can be read | Otherwise the deletion can destroy the table (`commits-K12-repeated-post-denied`) |
| An undecidable commit fails with `COMMIT_CONFLICT` | `OUTCOME_UNKNOWN` | That code means that nothing changed, so a rerun would append twice |
