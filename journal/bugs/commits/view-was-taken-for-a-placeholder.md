# A user's view was taken for a placeholder

Found by a model tester, in a change after release 0.4.0.

- **Symptom.** `SHOW VIEWS` omitted the view `_lineal_audit_2027`, and `DROP NAMESPACE` without `CASCADE` deleted it. A backup uses the same listing.
- **Cause.** Every view that matched `_lineal_\w+_\d+` counted as a placeholder.
- **Fix.** Such a view is hidden only if its name has a job's id, or if it has the placeholder's property.
- **Rejected.** Loading every such view costs a request for each drop or rename of the last hour: 195 after 30 rounds of a nightly script.
- **Test.** `ReusedNameTest.viewWithASimilarNameIsNoPlaceholder`.
