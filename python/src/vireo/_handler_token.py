"""The token that a stage's server requires of its worker."""

import contextlib
import hmac
import os
import re
import secrets
import tempfile
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

TOKEN_FILE_VARIABLE = "VIREO_HANDLER_TOKEN_FILE"
# `vireo worker` accepts the same tokens.
_TOKEN_PATTERN = re.compile(r"[!-~]{16,256}")


def load_token() -> str:
    """Read the file that the environment names, or else the user's own."""
    path = Path(os.environ.get(TOKEN_FILE_VARIABLE) or _ensure_user_token_file())
    token = path.read_text("utf-8-sig", errors="replace").strip()
    if not _TOKEN_PATTERN.fullmatch(token):
        raise ValueError(
            f"{path} must hold one token of 16 to 256 ASCII characters, without spaces"
        )
    return token


def _ensure_user_token_file() -> Path:
    try:
        path = Path.home() / ".vireo" / "handler.token"
        if not path.exists():
            path.parent.mkdir(mode=0o700, exist_ok=True)
            # Replicas start together. A link publishes a complete file, and only the first wins.
            with tempfile.NamedTemporaryFile("w", dir=path.parent) as file:
                print(secrets.token_hex(16), file=file, flush=True)
                os.fsync(file.fileno())
                with contextlib.suppress(FileExistsError):
                    os.link(file.name, path)
    except (OSError, RuntimeError) as error:
        raise RuntimeError(
            f"cannot create ~/.vireo/handler.token ({error}); "
            f"set {TOKEN_FILE_VARIABLE} to the file that the worker sends"
        ) from None
    return path


def require_token(token: str) -> Middleware:
    """Return a middleware that answers 401 to a call without token."""

    @web.middleware
    async def check_token(request: web.Request, handler: Handler) -> web.StreamResponse:
        presented = request.headers.get("Vireo-Handler-Token", "")
        if not (presented and presented.isascii() and hmac.compare_digest(presented, token)):
            raise web.HTTPUnauthorized(text="expected the token of --handler-token-file\n")
        return await handler(request)

    return check_token
