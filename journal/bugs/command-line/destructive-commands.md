# Slips in `generate` and `table expire`

Found by models that tested commits and the operator's tools. Test: `DestructiveCommandTest`.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `commits-7-generate-overwrites-s3-tables` | `generate --output s3://...` replaced a real table `orders` | Only the local form checked for existing tables | Both forms do |
| `operator-13-generate-exports-uncommitted-files` | `generate --coordinator` exported 25% too many clicks after a restart | It moved every Parquet file below the table, in a race with the cluster's cleanup | It moves the files of the committed snapshot |
| `commits-8-expire-age-without-unit-is-seconds` | `--older-than 7` expired all but the last 7 seconds | A number alone meant seconds for every option | An age beyond which data is deleted needs its unit. `--history-retention` had the same mistake. Delays and timeouts, which destroy nothing, still accept seconds |
