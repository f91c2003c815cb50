#!/usr/bin/env python3
"""ZL5: cold workers that join an at_most_once stage one after another must cost its stream under 1%. Workload files cannot state a cold start."""
import re, subprocess, sys

result = subprocess.run(["go", "test", "./internal/planning/property", "-count=1", "-v", "-run", "TestRecordedScenarios/^cold-at-most-once$"], stdout=subprocess.PIPE, text=True)
print(result.stdout)
measured = re.search(r"has a loss of ([\d.]+), and a limit of ([\d.]+)", result.stdout)
sys.exit(float(measured[1]) > float(measured[2]) if measured else 2)
