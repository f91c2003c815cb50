# Shards and CPU steal
