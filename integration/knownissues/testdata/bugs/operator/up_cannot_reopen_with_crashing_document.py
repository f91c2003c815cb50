#!/usr/bin/env python3
""""vireo up" must reopen its data although an accepted document crashes a stage's service (CFG5, STG4, ACC4).

The cluster is stopped with a backlog that holds one such document. A second stage needs 2 s to start.
--control omits that document. --no-stop keeps it and omits the stop.
"""
from operator_fixtures import *

SERVICE = '''
import base64, http.server, json, os, sys, time
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self, body=b"{}"):
        self.send_response(200); self.send_header("Content-Length", str(len(body))); self.end_headers(); self.wfile.write(body)
    def do_POST(self):
        items = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["items"]
        while items and os.path.exists("blocked"):
            time.sleep(0.05)
        if any(base64.b64decode(item["payload"]) == b"crash" for item in items):
            os._exit(1)
        self.do_GET(json.dumps({"results": [{"output": item["payload"]} for item in items]}).encode())
time.sleep(float(sys.argv[1]))
http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
'''
START_COUNT = int(get_option("--starts", 12))
stages = [{"name": name, "effect": "none", "handler_url": "http://127.0.0.1:$PORT/", "command": [sys.executable, "service.py", start_seconds]}
          for name, start_seconds in (("decode", "0"), ("classify", "2"))]
with LocalCluster(stages, [{"name": "s", "deadline": "10m", "reserved_rate": 1}]) as cluster:
    (cluster.directory / "service.py").write_text(SERVICE)
    cluster.write_config()
    cluster.start_supervisor("data")
    cluster.complete_request("first")
    (cluster.directory / "blocked").touch()
    keys = [f"key-{index}" for index in range(6)]
    for key in keys:
        Deployment.accept_request(cluster, key, b"crash" if key == "key-2" and not IS_CONTROL else b"x")
    if "--no-stop" not in sys.argv:
        cluster.stop_supervisor()
    (cluster.directory / "blocked").unlink()
    failure_count, manifest_path = 0, cluster.directory / "data/cluster.json"
    while not manifest_path.exists() and failure_count < START_COUNT:
        process = cluster.start_process("up", "up", "--config", "vireo.yaml", "--data-dir", "data", "--listen", f"127.0.0.1:{cluster.port}")
        wait_until(lambda: manifest_path.exists() or process.poll() is not None)
        failure_count += not manifest_path.exists()
    print(*[line for line in cluster.read_process_log("up").splitlines() if line.startswith("vireo:")][-1:])
    if manifest_path.exists():
        poll_until(lambda: all(cluster.read_code(key) != "accepted" for key in keys), 40)
        print("outcomes:", count_values(cluster.read_code(key) for key in keys))
        cluster.stop_supervisor()
print(f"failed starts of vireo up: expected 0, got {failure_count} of at most {START_COUNT}")
sys.exit(failure_count > 0)
