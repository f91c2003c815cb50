"""Stages that extract the text of PDFs and images, and redact it. Only images need OCR."""

import os
import re
import subprocess

from vireo import stage

# An illustration: it misses other personal data, and an address into which OCR puts a space.
EMAIL_ADDRESS = re.compile(rb"[\w.+-]{1,64}@[\w-]+(\.[\w-]+)+")


def run_program(arguments: list[str], document: bytes) -> bytes:
    """Return the program's output for a document. One thread makes a replica one core."""
    environment = {**os.environ, "OMP_THREAD_LIMIT": "1"}
    process = subprocess.run(arguments, input=document, capture_output=True, env=environment)
    if process.returncode != 0:
        was_killed = process.returncode < 0
        message = f"{arguments[0]} exited with status {process.returncode}"
        raise stage.StageError(message, retryable=was_killed)
    return process.stdout


@stage.per_item
def extract_text(item: stage.Item) -> stage.Result:
    if not item.payload.startswith(b"%PDF-"):
        return stage.Result(b"")
    return stage.Result(run_program(["pdftotext", "-", "-"], item.payload), skip_to="redact")


@stage.per_item
def recognize_text(item: stage.Item) -> bytes:
    # Tesseract would read any other input as a list of files and URLs to open.
    if not item.payload.startswith((b"\x89PNG\r\n\x1a\n", b"\xff\xd8\xff", b"II*\0", b"MM\0*")):
        raise stage.StageError("the payload is not a PDF, PNG, JPEG or TIFF file")
    return run_program(["tesseract", "stdin", "stdout"], item.payload)


@stage.per_item
def redact_text(item: stage.Item) -> bytes:
    return EMAIL_ADDRESS.sub(b"[redacted]", item.input)


if __name__ == "__main__":
    stage.serve({"extract": extract_text, "ocr": recognize_text, "redact": redact_text})
