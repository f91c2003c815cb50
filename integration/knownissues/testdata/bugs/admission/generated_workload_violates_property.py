#!/usr/bin/env python3
"""K11, K12: the property that the first argument names must hold on the generated workload with the seed of the second."""
import subprocess, sys

name, seed = sys.argv[1:]
result = subprocess.run(["go", "test", "./internal/planning/property", "-count=1", "-v", "-run", "TestPropertiesOnManyWorkloads",
                         "-property.first", seed, "-property.count", "1", "-property.names", name], stdout=subprocess.PIPE, text=True)
print(result.stdout)
if f"varied-{seed} violates {name}" in result.stdout:
    sys.exit(1)
sys.exit(2 if result.returncode else 0)
