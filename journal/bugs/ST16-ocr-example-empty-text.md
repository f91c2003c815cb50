# ST16: the OCR example succeeded without text

- **Found by:** the stages tester (`stages/ocr_example_returns_empty_text`).
- **Symptom:** A PDF after a line break, an image on a route without `ocr`, and a truncated TIFF each succeeded with 0 bytes.
- **Cause:** `extract` returned no bytes for anything without the PDF signature at offset 0, and Tesseract exits with 0 after a decoding
  error.
- **Fix:** `extract` looks for the signature as Poppler does, and passes on a marker for an image, which `redact` refuses. A decoding error
  on standard error fails the item.
- **Cost:** None.
- **Test:** `test_only_images_reach_ocr`.
