# Deferred columns
