name: shop
profile: lineal
flags:
  send_anonymous_usage_stats: false
vars:
  day: "2026-01-01"
# Incremental strategies and snapshots need a format that can merge.
models:
  +file_format: iceberg
  +persist_docs: {relation: true, columns: true}
seeds:
  +file_format: iceberg
snapshots:
  +file_format: iceberg
