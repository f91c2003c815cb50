# The predictor on costs that we did not invent

## Problem

Every workload file comes from one cost model, with noise that we chose. `examples/pdf` gives costs
from real programs.

## Method

The 268 PDF manuals of Debian's `texlive-latex-base-doc` (38 KB to 7.3 MB, median 302 KB), three times each,
through `examples/pdf/run` with 16 requests in flight and a 10 s deadline, at commit c5c3b68. The machine had a
load average near 80 on 32 cores, which adds noise of its own. Separately, the CPU time of `pdftotext` on each file.

## Results

| stage | mean batch | prediction error p50 | p90 |
| --- | --- | --- | --- |
| extract | 3.2 | 34% | 90% |
| redact | 3.2 | 58% | 91% |
| index | 3.3 | 40% | 80% |

800 of 804 requests were on time. On the reference workload the same p50 is 4 to 7%.

| quantity | median | p99 | maximum | best fit to file size | residual sigma (log) |
| --- | --- | --- | --- | --- | --- |
| `pdftotext` CPU time | 64 ms | 2.1 s | 18.5 s | size^1.4 | 0.51 |
| extracted text, capped at 128 KiB | 16 KB | 128 KiB | 128 KiB | size^1.4 | 0.77 |

## What it shows

- For extract, a power law of file size fitted afterwards to the same data still has a median error of 31% for
  one document. The online predictor is close to that, and the rest is not in the size. The margins must come from
  measured error; constants that suit the reference would be several times too small here.
- The later stages work on the extracted text, whose length the file size explains poorly. The scheduler knows
  each input's length, but at that commit the predictor did not use it. That is the feature to add.
- One file took longer than the whole deadline by itself. Such a request can only be late, and should delay
  few others.
