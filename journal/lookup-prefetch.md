# Prefetching for the lookup and the commit
