#!/usr/bin/env python3
"""K16, K25: with the delays of shared VMs, every stream of "demo" must have 99% on time on the simulator's first ten seeds.

K16: the fleet is four times the lower bound. K25 (--plan): it is the one that "vireo plan" advises for those delays.
--control uses the delays of one idle machine.
"""
import json, os, pathlib, subprocess, sys, tempfile


def run_command(*arguments: str) -> dict:
    delays = "local" if "--control" in sys.argv else "shared"
    with tempfile.TemporaryDirectory() as directory:
        path = pathlib.Path(directory, "result.json")
        subprocess.run([os.environ["VIREO"], *arguments, "--workload", "demo", "--delays", delays, "--json", path], check=True)
        return json.loads(path.read_text())


fleet_flags = ["--replicas", "48"]
if "--plan" in sys.argv:
    plan = run_command("plan", "--fuse", "decode..redact", "--compare=")
    fleet_flags = plan["flags"].split()
sys.exit(not run_command("sim", *fleet_flags, "--runs", "10")["holds"])
