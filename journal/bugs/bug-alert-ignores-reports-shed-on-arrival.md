# `VumaraOverloaded` ignored reports that were shed on arrival

**Found by** a model's code review. Nobody ran it on processes.

**Cause.** A device thread drops unchanged reports while ordering or execution is behind. They never reach the pool, whose counter was the only one in the rule.

**Fix.** The rule also reads `vumara_device_shed_reports_total`.

**Test.** "overload and a slow disk" in `deploy/alerts_test.yml`.

**Cost.** None.
