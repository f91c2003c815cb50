"""How to reach a cluster."""

import ipaddress
import os
import ssl
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self
from urllib.parse import urlsplit

import msgspec


class _Manifest(msgspec.Struct):
    url: str
    token: str
    gateway_urls: list[str] = []
    ca_file: str | None = None


_manifest_decoder = msgspec.json.Decoder(_Manifest)


@dataclass(frozen=True, slots=True)
class Config:
    """The gateways of one cluster, and the limits of a call."""

    urls: Sequence[str]
    """One or more of "https://HOST:PORT"; "http://" is for loopback."""
    token: str = field(repr=False)
    ca_file: str | os.PathLike[str] | None = None
    """The authority of the gateways' certificate; None trusts the system's."""
    call_timeout_s: float = 60.0
    """How long a call resends and waits before it ends as "unknown" or "accepted"."""
    attempt_timeout_s: float = 5.0
    """How long a gateway may be silent before the call moves to the next one."""
    allow_plaintext: bool = False
    """Allow "http://" for a host that is not loopback."""

    def __post_init__(self) -> None:
        if isinstance(self.urls, str) or not self.urls:
            raise ValueError(f"urls is {self.urls!r}, expected a list of one or more URLs")
        if min(self.call_timeout_s, self.attempt_timeout_s) <= 0:
            raise ValueError("call_timeout_s and attempt_timeout_s must be positive")
        if not self.token.isascii() or not self.token.isprintable():
            raise ValueError("token holds a line break or a character that is not ASCII")
        for url in self.urls:
            parts = urlsplit(url)
            if parts.scheme not in ("http", "https") or not parts.hostname or parts.path.strip("/"):
                raise ValueError(f"{url!r} is not http://HOST:PORT or https://HOST:PORT")
            if parts.scheme == "http" and not (self.allow_plaintext or is_loopback(parts.hostname)):
                raise ValueError(
                    f"the token would reach {url} unencrypted; use https or set allow_plaintext"
                )

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Read the cluster.json that `vireo up` wrote, given it or its directory."""
        file = Path(path, "cluster.json") if Path(path).is_dir() else Path(path)
        manifest = _manifest_decoder.decode(file.read_bytes())
        return cls(manifest.gateway_urls or [manifest.url], manifest.token, manifest.ca_file)

    def create_ssl_context(self) -> ssl.SSLContext:
        """Return the context that verifies the gateways."""
        return ssl.create_default_context(cafile=self.ca_file)


def is_loopback(host: str) -> bool:
    """Report whether only this machine is reached through host."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
