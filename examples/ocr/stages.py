"""Stages that extract the text of PDFs and images, and redact it. Only images need OCR."""

import os
import re
import subprocess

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


@stage.per_item
def extract_text(item: stage.Item) -> stage.Result:
    if item.payload.startswith(IMAGE_SIGNATURES):
        return stage.Result(NEEDS_OCR)
    if b"%PDF-" not in item.payload[:MAX_HEADER_BYTES]:
        raise stage.StageError("the payload is not a PDF, PNG, JPEG or TIFF file")
    return stage.Result(run_program(["pdftotext", "-", "-"], item.payload), skip_to="redact")


@stage.per_item
def recognize_text(item: stage.Item) -> bytes:
    # Tesseract would read any other input as a list of files and URLs to open.
    if not item.payload.startswith(IMAGE_SIGNATURES):
        raise stage.StageError("the payload is not a PNG, JPEG or TIFF file")
    language = item.options.get("language", "eng")
    if not LANGUAGES.fullmatch(language):
        raise stage.StageError("the option language is not of the form deu or deu+eng")
    return run_program(["tesseract", "stdin", "stdout", "-l", language], item.payload)


@stage.per_item
def redact_text(item: stage.Item) -> bytes:
    if item.input == NEEDS_OCR:
        raise stage.StageError("the payload is an image, and the stream's route omits ocr")
    return EMAIL_ADDRESS.sub(b"[redacted]", item.input)


if __name__ == "__main__":
    stage.serve({"extract": extract_text, "ocr": recognize_text, "redact": redact_text})
