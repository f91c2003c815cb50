"""Runs examples/ocr with the real Poppler and Tesseract."""

import subprocess
import sys
from pathlib import Path

import pytest
from cluster import REPOSITORY, run_cluster

import vireo

EXAMPLE = REPOSITORY / "examples" / "ocr"


@pytest.mark.usefixtures("vireo_on_path")
def test_only_images_reach_ocr(tmp_path: Path) -> None:
    (tmp_path / "invoice.pdf").symlink_to(REPOSITORY / "examples/pdf/documents/invoice.pdf")
    subprocess.run([sys.executable, EXAMPLE / "make_inputs.py", "."], cwd=tmp_path, check=True)
    with run_cluster(EXAMPLE / "vireo.yaml", tmp_path / "data") as config:
        with vireo.Client(config) as client:
            for name, needs_ocr in [("0.pdf", False), ("0.png", True)]:
                answer = client.submit("archive", (tmp_path / "samples" / name).read_bytes())
                assert b"Invoice 1042" in answer.result
                assert b"billing@example.com" not in answer.result
                assert any(timing.name == "ocr" for timing in answer.stages) == needs_ocr
            assert client.submit("archive", bytes(tmp_path / "samples/0.png")).status == "failed"

            pdf, png = ((tmp_path / "samples" / name).read_bytes() for name in ("0.pdf", "0.png"))
            assert b"Invoice 1042" in client.submit("previews", b"\r\n" + pdf).result
            for language, status in [
                ("eng+osd", "succeeded"),
                ("xx", "failed"),
                ("../a", "failed"),
            ]:
                answer = client.submit("archive", png, options={"language": language})
                assert answer.status == status
            assert client.submit("previews", png).status == "failed"

            command = ["pdfunite", "invoice.pdf", "invoice.pdf", "scan.pdf"]
            subprocess.run(command, cwd=tmp_path, check=True)
            scan = (tmp_path / "scan.pdf").read_bytes()
            answer = client.submit("archive", scan, type="scan", part_count=2)
            assert answer.parts == vireo.PartCounts(total=2, failed=0)
            assert answer.result.count(b"Invoice 1042") == 2
            assert client.submit("previews", scan, type="scan").status == "failed"

            command = ["tesseract", "samples/0.png", "image", "pdf"]
            subprocess.run(command, cwd=tmp_path, check=True)
            # Cairo keeps the image of that PDF, and drops its invisible text.
            command = ["pdftocairo", "-pdf", "image.pdf", "bare.pdf"]
            subprocess.run(command, cwd=tmp_path, check=True)
            answer = client.submit("archive", (tmp_path / "bare.pdf").read_bytes(), type="pdf")
            assert answer.parts == vireo.PartCounts(total=1, failed=0)
            assert b"Invoice 1042" in answer.result

            subprocess.run(["pdftoppm", "-tiff", "invoice.pdf", "page"], cwd=tmp_path, check=True)
            tiff = (tmp_path / "page-1.tif").read_bytes()
            assert client.submit("archive", tiff[: len(tiff) // 2]).status == "failed"

        rows = ["time_s,stream,type,path", "0,archive,pdf,invoice.pdf", "0,archive,pdf,short.csv"]
        (tmp_path / "short.csv").write_text("\n".join(rows))
        command = [sys.executable, str(EXAMPLE / "replay.py"), "data", "short.csv"]
        replay = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert replay.returncode == 1
    assert "50.00% on time" in replay.stdout
