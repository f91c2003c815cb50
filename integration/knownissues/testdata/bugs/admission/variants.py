"""Helpers for scripts whose workload an environment variable can change."""
from traffic import *


def get_payload(item):
    return base64.b64decode(item["payload"])


def get_option(name, default):
    return float(os.environ.get(name, default))
