"""The parts of a split request, as stages see them."""

import msgspec

from vireo._answer import Error

_MAX_SIZE_BYTES = (1 << 63) - 1


class Part(msgspec.Struct, frozen=True, omit_defaults=True):
    """A piece of a document, which passes the stages up to the join as an item of its own."""

    payload: bytes
    name: str = ""
    type: str = ""
    """By default, that of the request."""
    size_bytes: int = 0
    """By default, the length of payload."""


class PartInfo(msgspec.Struct, frozen=True):
    """Which part of its request an item is."""

    index: int
    """Counts from 0."""
    count: int
    name: str = ""


class PartResult(msgspec.Struct, frozen=True):
    """How a part has ended."""

    output: bytes = b""
    name: str = ""
    type: str = ""
    error: Error | None = None
    """The part's failure, which a join sees only with `on_part_failure: continue`."""


def copy_parts(parts: object) -> list[Part] | None:
    """Return parts in a form that can be encoded, or None if they are invalid."""
    if not isinstance(parts, list | tuple):
        return None
    copies = []
    for part in parts:
        match part:
            case Part(bytes(payload), str(name), str(part_type), int(size_bytes)) if (
                0 <= size_bytes <= _MAX_SIZE_BYTES
            ):
                name, part_type = _replace_surrogates(name), _replace_surrogates(part_type)
                copies.append(Part(payload, name, part_type, int(size_bytes)))
            case _:
                return None
    return copies


def _replace_surrogates(text: str) -> str:
    """A lone surrogate, as in an undecodable file name, would fail the whole response."""
    return text.encode(errors="replace").decode()
