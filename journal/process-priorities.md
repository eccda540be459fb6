# What runs at which priority in the agent

**Problem.** The agent was one thread at nice 19. Beside four busy processes it got 0.4% of a core, and widening took 70 s. Any long call
also stopped sampling. An unprivileged thread cannot raise its priority again, and the smallest tier has about 2 MB to spare.

**Decision.** The main thread keeps the priority that it was started with. Each `train` runs on a new thread at nice 19, and the main thread
forecasts between its steps. A third thread reads the sources and polls the hook, but only while the main thread's poll is late. One lock covers
the sources, the decision and the hook, and the training thread never takes it.

**Options.** Only the last was built. The figures of the others are estimates.

| Option | Why not |
|---|---|
| A second process for sampling and the hook | Another interpreter takes over 5 MB, and it would need the row sources |
| Training in a forked child | Forecasts read the weights under training, and the child's pages count too |
| One thread that sleeps after each step when it is preempted | The steps would have the normal priority, and a long call would still stop sampling |
| Everything at nice 19, but for a sampling thread | Forecasts would starve, and a starved thread would hold the lock |
| Training at nice 19, and a sampling thread | Chosen |

**The remaining inversion.** The training thread can be preempted while it holds the interpreter's lock. The others then wait until it runs
again, which is about one scheduler tick divided by its share of the core: 1 s with four busy processes and ticks of 4 ms. A line also waits for the
running step, as before. The fits, the compression and the application of a download now have the normal priority.

**Measurements.** A real agent with 16,250,000 parameters, `--interface`, `set-channel-width` and a mock of hostapd. Four busy processes shared its
core, on a machine that was overloaded besides. Each overload was twice the capacity, and began and was answered during training.

| Tier | Overloads | Until the switch | From SIGTERM to the default width |
|---|---|---|---|
| 128 MB | 12 | 1.3 to 3.1 s | 1.8 s |
| 512 MB | 12 | 1.2 to 2.8 s | 0.7 s |

| | Before | After |
|---|---|---|
| Peak RSS of `peak_memory.py --column-count=10 --day-count=60 --replace-file`, three runs | 61.3, 61.8, 63.1 MB | 62.0, 62.1, 62.6 MB |
| Peak of `VmData`, which `RLIMIT_DATA` limits, one run | | 4 MB more: two stacks of 2 MiB |

`tools.closed_loop --seconds 330 --warm-up-seconds 190 --period-seconds 17.3` ran once for each version, with all of its processes on one core of an
overloaded machine. Four busy processes joined them after 150 s. The first run of the earlier version did not end within 520 s, so its busy
processes stopped after 420 s in the second.

| Packets dropped | `off` | `reactive` with holds of 1, 4 and 7 s | `forecast` |
|---|---|---|---|
| Before | 56% | 35%, 56%, 56% | 35% |
| After | 56% | 8%, 12%, 12% | 0% |

Without the busy processes, on four cores each and at the same time, one run dropped:

| Packets dropped | `off` | `reactive` with holds of 1, 4 and 7 s | `forecast` |
|---|---|---|---|
| Before | 56% | 6.2%, 8.0%, 7.8% | 0%, wide for 46.8% of the time |
| After | 56% | 8.1%, 7.7%, 8.5% | 0%, wide for 48.8% |

The check on virtual radios, with a restart of hostapd, passed once on free cores. It had failed twice at a load average of 75 to 100, where the station disconnected during a switch.
