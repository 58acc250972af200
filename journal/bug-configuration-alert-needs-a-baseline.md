# The alert for configuration changes missed those without a recent baseline

**Found by** a model tester, with a real Prometheus. Three committee changes in the first two minutes after its start fired no `PelhamConfigurationChanged`.

**Cause.** The rule compared `pelham_configuration_height` with its samples of 10 to 70 minutes ago. A new series has none, and neither has a validator that was down for over 70 minutes, so the comparison had no result.

**Fix.** The baseline reaches back seven days. Without one, the series' lowest value counts.

**Test.** The series with a gap in `packaging/tests/alerts.yml`.
