# Several models within one budget

A second model needed a second cluster, agent and meter, so nothing bounded their sum, and two agents of 56 MB each exceeded
the smallest tier. Keys, blob names, messages and device records already had a model ID.

## The coordinator

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the list of models is | In the stored settings. Every commit, seal and publication already compares them, so a removal fences all three, and a cluster with one model reads no further key | A key of its own: one more read and comparison in each batch |
| Who plans after an enrollment or a new budget | The change writes one plan. The others read as outdated, with the new budget already in force, and their leaders replace them | All plans in one transaction: each enrollment would need every manifest |
| A new manifest | Loaded from the metadata by each process | Restarting the processes, as for the default model: that interrupts all models |
| Totals | Rows derived from decoded records | A summary row for each model: it changes the table's format for every cluster |
| Large clusters | The leader adds an added model's segments itself | Partial sums need the manifest in each storage process. Not built |

None of the rejected options was built. A scan of 40,000 devices took 1.5 to 1.6 s of CPU for the default model and 2.1 to 2.7 s for an
added one (three alternating runs on a busy machine). The difference, 12 to 28 microseconds a device, stays when the scan is compiled,
so an added model's scan of 10,000,000 devices would take minutes. That size was not run.

## The shares

The ledger sees only payloads, and a failing model wastes wire bytes, so the guarantee has to be in the meter. It counts each added
model's bytes, with its reservations, so a crash loop is counted too. At first, a count was clamped to the meter's total, to end it with the day
without the rules for undated bytes. That was wrong after a reboot: see below.

A share is lent only when its model has no further contact that day. Lending by a model's past use would break the guarantee on the day of a rollback.
The price is that each share leaves the slack of the whole budget: a failing model with 30% of 200,000 bytes stopped at 45,000.

## The device

The agent composes unchanged agents and runners. An added model starts with a placeholder manifest, so the offer of `replace-model` delivers the real one.
Built-in forecasters stay on the main thread, because their hosts are not thread-safe. Only own trainers get a thread.

Two defects were found by reading, after the tests had passed:

- A restore can bring back a model whose state the devices have deleted. Its stale transfer number looked like a restored meter, which stops all models for the day.
- OpenWrt's list of kept files matched `state/models`, so an added model's telemetry would have left the device in a backup.

A later review found these, each with real agents. `tests/models/test_model_isolation.py` has the cases.

| Trigger | Effect | Change |
|---|---|---|
| `pause` without `--model` | Added models went on acknowledging updates, which a move of the cluster lost | `pause` and `resume` concern all models |
| A damaged list of models | It read as empty, so the device deleted every added model's residual and rows | The list has two copies, and a lost one deletes nothing |
| A restore, and then `add-model` | The ID was issued again. The new model got the old one's state, and updates of its trainer | The name is in the state directory's name and in each check-in |
| A restart after a removed model was restored | Only memory had marked its state as new, so the day counted as spent | The list has that mark |
| A night without power | The check-in withheld the shares of the day before, so one download exceeded its share | A second field has the next day's value |
| The same | Clamping each count to the total gave the default model's 21,591 undated bytes to the added one | Each usage has its model ID |
| A trainer that keeps calling `should_continue`, or waits in it on a busy device | The default model's contact was hours late | Both loops check the deadline |
| A new enrollment at the same location | The added model's rows were deleted | They follow the default model's rules |

## Measurements

Peak RSS, from `experiments/device/several_models.py memory`, with 38 days of rows and four versions of each model:

| Tier | Parameters | MB |
|---|---|---|
| 128 | 1,625,000 | 56.6 |
| 128 | 2 × 1,625,000 | 59.2, 57.9, 57.6 |
| 128 | 3 × 162,500 | 58.4 |
| 256 | 2 × 16,250,000 | 97.5 |

`budget/memory.py` is fitted to these. It knows nothing about an own trainer's memory.

The kernel's loopback counters without Ethernet headers, from `counters 162500 162500`: the real command, two simulated days, and 6 to 20 reboots.

| Budget | Responses lost | Seeds | Larger day of each run |
|---|---|---|---|
| 100,000 | 0 | 1 | 56% |
| 60,000 | 60% | 2, 3, 4 | 69%, 70%, 75% |
| 100,000 | 70%, without backoff | 2, 3, 4 | 73%, 76%, 69% |

Hours until the first model has 80% of what it gains in three days alone on its share of 60,000 bytes, from `experiments/device/shared_budget.py`.
The task is a noisy quadratic on two devices. My first target, 80% of the possible gain, was reached in no case, so it became this relative one.

| Seed | Alone | Beside a model of 56 times its size | Beside one that loses every response |
|---|---|---|---|
| 1 | 44 | 44 | 44 |
| 2 | 52 | 57 | 57 |
| 3 | 39 | 39 | 39 |

With hourly reboots, the first model published 35 versions in two days both alone on 84,000 bytes and with 70% of 120,000 beside a failing model, and
spent 65,273 and 65,272 bytes on the second day. After `remove-model` it spent 106,000, against 101,000 alone on the whole budget.

A cluster with one model, before and after the change (`bench fleet`, 3,000 devices, 60 contacts a second, one node, alternating on a busy machine):
4.92, 4.57 and 4.82 ms of CPU for a contact against 4.94, 4.79 and 4.90, and 1,432 bytes of egress in all runs. The mean is 2% higher, within the
spread of the earlier runs. A stored record has 2 bytes more.

The campaign's four model steps passed for seeds 5 and 6, alone on three nodes, with 113 and 50 acknowledged updates of the added model.

## Rules and constants in 0.4.0

The device's wire meter and the coordinator's ledger both keep a model's unspent share from the others, whatever those
download, retry or lose.

- Each share must leave the meter's room for retransmissions: 7% of a budget of 100 kB, 3% of 1 MB, and 1.3% of 10 MB.
- On the day of a change, a model gets at most what the others have not already spent.

One model makes a contact at a time, and all of them forecast meanwhile. The default model goes first, and an added model
stops training once the default one's contact is late by 5% of a round. An added model's error stops only that model.

Each added trainer runs on a thread of its own, while the agent waits and polls
its `Host`. If it has not returned 2 s after the default model's contact is late, the
agent drops that training. The model then only downloads, until the call returns.

- The leader and the standby hold all master weights, and merge an added model without other nodes.
- An added model's totals decode every device record, so they are slower than the default model's.
- If the default model's training takes a device's whole round, the added models get no time there.
- An added model's transfer is not interrupted, so on a slow link it can delay the default model's contact.

A device without the model's trainer, or with an earlier agent, counts as never seen in an added model's `status`.
