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

## A recorded workload

The run above could not be repeated without the programs, and had no baselines. `workloads/recorded.json` now holds the times of eight
programs on 300 documents (36 KB), so that the simulator and `bench` can replay them. The streams and deadlines were fixed before any policy was run.

A program's time for one document includes its start. So `scripts/record-documents` runs each document once, and three times in one
process, and takes half the difference as its item time. It uses the least CPU time of three runs, because the machine was busy. Real
batches of 16 different documents then took 1.01 to 1.15 times the replayed sum (the median of each stage; single batches 0.74 to 1.66).
Copies share caches, which may explain why the replay is low. Items of under a millisecond are mostly measurement noise.

The share of the variance in item time that the best `a + b * size^c` explains, fitted afterwards for each type:

| | `decode` | `scan` | `extract` | `classify` | `redact` | `index` |
| --- | --- | --- | --- | --- | --- | --- |
| HTML | 0.31 | 0.00 | 0.46 | 0.50 | 0.02 | 0.43 |
| PDF | 0.14 | 0.01 | 0.70 | 0.45 | 0.20 | 0.44 |
| PNG | 0.22 | 0.57 | 0.23 | 0.14 | 0.32 | 0.03 |

[Performance](earlier-figures.md#recorded-costs) has the fleets and the prediction error.

- `deadline` needs 8% fewer replicas than the best baseline, and 39% fewer than a chain per stream. The gain over `slack` is half of that on
  the reference: 86% of this fleet is the lower bound, and the largest stage gains nothing from batches.
- The first comparison was unfair. `slack` needed 151 with the planner's five other parameter sets. Of 24 more that I tried at one fleet size,
  four held at 120, and one of them is now in the planner's list. Shares below 0.58 for `fifo` and `priority` were worse.
- With the admission control of 16da6b6, no fleet held: at 1,264 replicas it still refused 1.5% of one stream, with none late.

## Four passes through the sizing guide

Each pass had its own samples of 3 KB to 20 MB, profile and trace of about 2,900 requests. Every planned fleet held, with
**53 to 62% fewer replicas than a chain per team** (`silo`). They ran on eight cores of a shared AMD EPYC machine, with Poppler 22.12 and Tesseract 5.3.

| planned fleet | replicas | a chain per team | saving | mean time of `ocr` | worst stream on time |
| --- | --- | --- | --- | --- | --- |
| 1,4,1 | 6 | 16 | 62% | 1.4 s | 100% |
| 2,4,1 | 7 | 17 | 59% | 1.4 s | 99.83% |
| 2,6,1 | 9 | 20 | 55% | 1.6 s | 100% |
| 2,6,1 | 9 | 19 | 53% | 1.7 s | 100% |

Most of the saving is because each team would need a replica of each of its stages. At 20 times the rate the plan saves 11%: 81 replicas against 91.
That rate, and the chains per team, are simulated only.

## The programs and documents of `recorded`

The built-in workload `recorded` has 300 documents, measured by [scripts/record-documents](../scripts/record-documents) as CPU time on an AMD EPYC:

| stage | program | setup ms | median item ms: HTML, PDF, PNG |
| --- | --- | --- | --- |
| `decode` | file 5.44 | 2.8 | 0.8, 0.4, 0.3 |
| `scan` | ExifTool 12.57 | 116 | 3.3, 4.7, 14 |
| `extract` | w3m 0.5.3, Poppler's pdftotext 22.12, Tesseract 5.3; one process per document | 0 | 11, 42, 355 |
| `classify` | Hunspell 1.7.1 on the extracted text | 59 | 7.2, 13, 1.0 |
| `redact` | GNU sed 4.9 | 2.5 | 0, 0.3, 0 |
| `index` | SQLite 3.40 FTS5, in memory | 4.1 | 0.3, 0.4, 0 |

The 120 HTML pages and 40 screenshots are from *The Debian Administrator's Handbook* by Raphaël Hertzog and Roland Mas (Debian package
`debian-handbook` 11.20220922). The 140 PDF files are manuals by the LaTeX Project and other TeX Live authors (`texlive-latex-base-doc`
2022.20230122-3). The file holds only their names, sizes and times. Real batches of 16 documents took 1.01 to 1.15 times the replayed
sum, as the median of each stage. The streams, their deadlines and the noise between replicas and batches are invented.
