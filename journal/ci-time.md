# The checks took 37 minutes

Superseded by `parallel-checks.md`.

`.ci/run` took 2,219 s in a fresh clone of 3037a24, against a target of 35 minutes, and a fourth released program adds a build.

**Wrong guess.** The 200 simulator seeds had taken between 18 and 352 s, and the slow runs all followed 77fd071, which polls more often.
`--results` showed one seed of 148 s among 200, with the next at 14 s. It was a stall of 10,000 rounds, which one `stall` seed in eight
draws. So the step mostly waits for one core, and whether it does depends on the seeds.

**Fix.** The optimized builds and the seeds run at the lowest priority beside the tests, which mostly wait for clusters. No check was dropped or shortened.
