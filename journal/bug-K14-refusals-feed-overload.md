# K14: refusals fed the overload

Found by the admission tester, with closed-loop clients. 85% of their attempts were refused 30 s after one burst, and an idle pool refused 400 of 600 requests that fitted.

- **Cause.** The margin of an overload causes refusals, which sustained it. It also lasted for 30 slacks at an idle stage.
- **Fix.** After three slacks, refusals sustain it only while outcomes use over half of their time, and it decays quickly at an idle stage. This is partial: the idle pool now refuses nothing, but the closed-loop script still fails, with 89% refused. It passed while an outcome was slow from 70% of its time, before the limits of K11. With those, that threshold loses the proportions between floods.
- **Failed attempts.** Sustaining it only by late outcomes lost the proportions between floods, and made a wrong model late in cycles. Old late requests and short stalls restored all of it, until its rise was limited. Requiring 10% of slow outcomes cost `varied-55` its isolation.
- **Cost.** None measured.
- **Tests.** `overload_test.go`.
