# Partitions
