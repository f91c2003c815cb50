"""Makes sample files and an invented trace from a directory of PDFs.

python3 make_inputs.py PDF_DIRECTORY writes samples/ and arrivals.csv in the working directory.
"""

import csv
import random
import shutil
import subprocess
import sys
from pathlib import Path

PDF_COUNT, IMAGE_COUNT, TRACE_SECONDS = 120, 45, 300
# Requests per second, and the share of them that are images.
STREAMS = {
    "previews": (3, 0.0),
    "contracts": (2, 0.0),
    "mail": (2, 0.15),
    "claims": (0.6, 0.5),
    "receipts": (0.4, 1.0),
    "archive": (2, 0.2),
}
# pdftotext can take ten seconds for a larger PDF, so only "archive" sends those.
MAX_SMALL_PDF_BYTES = 1_000_000
SCANNER_OPTIONS = [["-png", "-r", "150"], ["-jpeg", "-r", "200"], ["-tiff", "-r", "260"]]


def write_samples(pdf_directory: Path, output_directory: Path) -> None:
    """Copy some PDFs, and render the first page of some as a scanner would."""
    paths = sorted(path for path in pdf_directory.rglob("*.pdf") if path.is_file())
    if not paths:
        sys.exit(f"found no *.pdf file under {pdf_directory}")
    output_directory.mkdir()
    for index, path in enumerate(random.sample(paths, min(len(paths), PDF_COUNT))):
        copy = shutil.copyfile(path, output_directory / f"{index}.pdf")
        if index < IMAGE_COUNT:
            options = SCANNER_OPTIONS[index % len(SCANNER_OPTIONS)]
            command = ["pdftoppm", "-singlefile", *options, str(copy), str(copy.with_suffix(""))]
            subprocess.run(command, check=True)


def write_trace(samples: list[Path], output_path: Path) -> None:
    pdfs = [path for path in samples if path.suffix == ".pdf"]
    images = [path for path in samples if path.suffix != ".pdf"]
    small_pdfs = [path for path in pdfs if path.stat().st_size <= MAX_SMALL_PDF_BYTES] or pdfs
    rows = []
    for stream, (rate, image_share) in STREAMS.items():
        seconds, own_pdfs = 0.0, pdfs if stream == "archive" else small_pdfs
        while (seconds := seconds + random.expovariate(rate)) < TRACE_SECONDS:
            path = random.choice(images if random.random() < image_share else own_pdfs)
            rows.append((round(seconds, 4), stream, path.stat().st_size, path.suffix[1:], path))
    with output_path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["time_s", "stream", "size_bytes", "type", "path"])
        writer.writerows(sorted(rows))


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    write_samples(Path(sys.argv[1]), Path("samples"))
    write_trace(sorted(Path("samples").iterdir()), Path("arrivals.csv"))
