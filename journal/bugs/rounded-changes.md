# From 180,000 parameters, most of a change never reached the residual

**Found by** a model that read the docs and the journal, and shown by a model that tested devices. With 1,625,000
parameters and a uniform change, residual + update differed from the trainer's change at 1,616,894 indices.

**Cause.** To meet the flash targets, each change was rounded at random before it counted as produced. When the promise
check noticed, it was given a tolerance of 2%.

**Fix.** The log holds the exact change (`compression/change.py`, `device/state/update_log.py`), and the tolerance is gone.
Each chunk is stored as deflated byte planes or as a sparse payload, whichever is smaller. One real change of 1,625,000
values took 253 kB as planes and 308 kB as a payload; the entropy of its chunks was 268 kB. A change that is no smaller
than the residual causes a rewrite. The logs of 0.2.0 and 0.3.0 are read, and the next update rewrites them.

**Cost.** The busiest of four days at real size writes 67, 84 and 177 MB by tier, against 15, 23 and 56 MB (0.1.0: 448 at
full width). With 1,625,000 parameters, it is 19 and 46 MB against 12 and 16. The smallest tier's peak RSS without file pages is
unchanged, in one run each. The file has format 3, so an agent of 0.3.0 cannot continue with it.

**Tests.** `test_changes_of_the_trainer_reconcile_across_power_losses`,
`test_rounded_log_of_release_0_3_0_opens_whole_and_is_rewritten_exactly`.
