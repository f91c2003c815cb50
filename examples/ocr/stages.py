"""Stages that extract the text of PDFs and images, and redact it. Only images need OCR.

A PDF that has no text, or the type "scan", is split into pages, which are recognized in parallel.
"""

import os
import re
import subprocess
import tempfile
from pathlib import Path

from vireo import stage

# An illustration: it misses other personal data, and an address into which OCR puts a space.
EMAIL_ADDRESS = re.compile(rb"[\w.+-]{1,64}@[\w-]+(\.[\w-]+)+")
IMAGE_SIGNATURES = (b"\x89PNG\r\n\x1a\n", b"\xff\xd8\xff", b"II*\0", b"MM\0*")
# Poppler looks this far for the header of a PDF.
MAX_HEADER_BYTES = 1024
# The output of extract for an image. It is not UTF-8, so no document's text equals it.
NEEDS_OCR = b"\xffneeds OCR"
# Tesseract exits with status 0 after its image library has failed to decode a page.
DECODING_ERROR = re.compile(rb"^Error in \w*(Read|[Tt]iff)", re.MULTILINE)
# The option "language", as Tesseract takes it: "deu", or "deu+eng". It also opens paths.
LANGUAGES = re.compile(r"[a-z_]+(\+[a-z_]+)*")


def run_program(arguments: list[str], document: bytes) -> bytes:
    """Return the program's output for a document. One thread makes a replica one core."""
    environment = {**os.environ, "OMP_THREAD_LIMIT": "1"}
    process = subprocess.run(arguments, input=document, capture_output=True, env=environment)
    if process.returncode != 0:
        was_killed = process.returncode < 0
        message = f"{arguments[0]} exited with status {process.returncode}"
        raise stage.StageError(message, retryable=was_killed)
    if DECODING_ERROR.search(process.stderr):
        raise stage.StageError(f"{arguments[0]} could not decode the document")
    return process.stdout


def split_pages(document: bytes) -> list[stage.Part]:
    with tempfile.TemporaryDirectory() as directory:
        source = Path(directory, "source.pdf")
        source.write_bytes(document)
        run_program(["pdfseparate", str(source), f"{directory}/page-%06d.pdf"], b"")
        paths = sorted(Path(directory).glob("page-*.pdf"))
        return [stage.Part(path.read_bytes(), name=path.stem, type="page") for path in paths]


@stage.per_item
def extract_text(item: stage.Item) -> stage.Result:
    if item.payload.startswith(IMAGE_SIGNATURES):
        return stage.Result(NEEDS_OCR)
    if b"%PDF-" not in item.payload[:MAX_HEADER_BYTES]:
        raise stage.StageError("the payload is not a PDF, PNG, JPEG or TIFF file")
    text = b"" if item.type == "scan" else run_program(["pdftotext", "-", "-"], item.payload)
    if not text.strip():
        return stage.Result(parts=split_pages(item.payload))
    return stage.Result(text, skip_to="redact")


@stage.per_item
def recognize_text(item: stage.Item) -> bytes:
    image = item.payload
    if item.part:
        image = run_program(["pdftoppm", "-png", "-gray", "-r", "200", "-"], item.payload)
    # Tesseract would read any other input as a list of files and URLs to open.
    if not image.startswith(IMAGE_SIGNATURES):
        raise stage.StageError("the payload is not a PNG, JPEG or TIFF file")
    language = item.options.get("language", "eng")
    if not LANGUAGES.fullmatch(language):
        raise stage.StageError("the option language is not of the form deu or deu+eng")
    return run_program(["tesseract", "stdin", "stdout", "-l", language], image)


@stage.per_item
def redact_text(item: stage.Item) -> bytes:
    text = b"".join(page.output for page in item.parts) if item.parts else item.input
    # Without ocr, the results of the pages are their payloads.
    if text == NEEDS_OCR or (item.parts and text.startswith(b"%PDF-") and b"%%EOF" in text):
        raise stage.StageError("the payload is an image, and the stream's route omits ocr")
    return EMAIL_ADDRESS.sub(b"[redacted]", text)


if __name__ == "__main__":
    stage.serve({"extract": extract_text, "ocr": recognize_text, "redact": redact_text})
