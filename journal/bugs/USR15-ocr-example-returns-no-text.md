# USR15: `examples/ocr` succeeded with no text for a scanned PDF

**Found by.** The tester who followed the user documentation.

**Symptom.** A PDF with only an image, and the type `pdf`, gave 0 words.

**Cause.** `extract` skipped OCR although `pdftotext` had found nothing.

**Fix.** A PDF without text is split into pages, like a scan. A PDF that mixes text and scanned pages still needs the type `scan`.

**Tests.** `test_only_images_reach_ocr`.
