# Formats that can gain fields

## The problem

Messages were bare sequences of fields, so an added one made older nodes refuse check-ins. Older nodes
could read a metadata record with an added field, but dropped it at their next write. An agent took a
newer state file for a corrupt one and deleted its residual.

## Messages

Tags as in Protocol Buffers would cost a byte for each of the 60 or more values of a contact. Omitting
only trailing defaults makes one used field pay for every unused one before it. The choice is a bit
mask of the fields that differ from their defaults, and a length before each nested record.

| Bytes of the four bodies of a contact | Protocol 1 | Protocol 2 |
|---|---|---|
| One shell | 41 + 79 + 45 + 45 = 210 | 44 + 78 + 50 + 40 = 212 |
| Three shells | 45 + 107 + 46 + 45 = 243 | 48 + 108 + 51 + 40 = 247 |

Protocol 2 includes 16 new bytes: two fingerprints and two enrollment IDs. An upload on the check-in's
connection could omit its fingerprint and save 5 bytes, but an epoch can change under a connection.

## Metadata

A struct with unknown fields is decoded as a generated subclass that declares them, so `replace` keeps
them and no writer has to know. `forbid_unknown_fields` would detect them for free, but the same structs
are the operator API's JSON, where it would break older clients. So the decoder encodes the record again
and compares the sizes. That is exact while at most two releases run together. A device record takes
6.5 µs instead of 2.2 µs (one run on a busy machine; the record also grew by 7%).

## State files

The first attempt took any higher version byte for a newer format. The corruption test rejected it: one
flipped bit then stopped a device for good. The version now seeds the first frame's checksum, so a
newer file proves that it is one, and a known file with a damaged version byte is still read.

## 32-bit systems

The device's tests were run in a Debian 13 i386 tree from `debootstrap` (NumPy 2.2.4, with `bincount`
wrapped to refuse int64 as earlier releases do). Reading the code had found only `bincount`. The run also
found Rice codes decoded in 32 bits, and `datetime.fromtimestamp` failing after 2038. `repeat` and
`reduceat` refuse int64 there too; `take` did until NumPy 2.1, which is now the lower bound.

## Rules and constants in 0.4.0

The agent's state files, and the effect of each one's loss:

| File | Content | If it is lost |
|---|---|---|
| `privacy-count` | With local privacy, the samples drawn | The allowance counts as spent |
| `meter`; `anchor`, `anchor-1`, `origin` | Wire bytes and uptime; change times that date the meter | Today counts as spent |
| `transfer` | The ledger's transfer number, and the active version | Today counts as spent |
| `schedule` | The next contact | The device checks in at once |
| `shell-N`, `download-N` | One shell, and its unfinished download, saved every 256 KiB | It is downloaded again. Until then, the older weights before a damaged log entry are not used |
| `copy-N-M` | An earlier version of a shell, which serves or is a candidate | It is downloaded again. Until then, the head may forecast |
| `serving` | The assigned versions, and the `model_version` of the one in use | The head forecasts until the next reply |
| `update` | The residual and the pending update | That mass is lost. From 180,000 parameters and a trained slice of 25,000, parity repairs a damaged page |
| `verdict` | What became of the last update | The device asks again |
| `provisional` | Updates that were pending at a restore, and were refused | Restoring a backup that holds one applies its mass twice |
| `surges` | The surge counts of up to 15 days, saved after each hour of rows | The counts start again |
| `impact` | The group, and the counts that no gateway has yet | Those days are not reported |
| `history` | 28 days of rows, at most 12,096, with the input's position and format | The input file is read again |
| `widening` | The operator's policy | The default applies until the next reply |
| `epoch` | The epoch and model digest | The next reply names both |
| `version-offset` | What `model_version` adds to the cluster's number, and the digest of the state's model, as in `epoch` | The copies in `epoch` are used |
| `model` | The manifest from `replace-model` | The device gets it again, and retires its residual |
| `successor` | Whether a unit with a new device number keeps its state, or else the first `model_version` of each model | Before the next start: its state is deleted, and it starts at 0 |
| `added-models` | The list of added models. Each has its own state files in a numbered subdirectory of models/ | They are deleted, and start again after the next reply |
| `owner` | A digest of the enrollment | The state counts as this enrollment's |

The files beside `state/`:

| File | Content |
|---|---|
| `manifest.json`; `initial_weights.npy` for a pretrained start | The model |
| `credential.json` | The device's identity and secret, the addresses and the authority's certificate |
| `location` | A digest of the device ID and site at the enrollment |
| `secret-digests` | From a repeated `enroll` of a device that 0.1.0 enrolled: digests of its secrets before each rotation. Without them, a device that has missed a rotation of both the secret and the certificates takes the files for another enrollment |
| `bootstrap.json`, `factory.key` | What a provisioned unit needs to enroll. Only the key is secret |
| `renewal` | The secret after a rotation. Without it, the device makes a second use of the old one |
| `renewal-key` | A secret that proves the device after a node's removal or a restore. Stored like `addresses` |
| `addresses` | The announced addresses. In `state/` once it was written while the directory was read-only |
| `site-sharing` | The site's sharing, once it has changed since the enrollment, and a digest of that enrollment. Stored like `addresses` |
| `budget` | A budget that has been lowered since the enrollment. Without it, a lost meter earns its time queries at the rate of the enrolled budget. Stored like `addresses` |
| `started`, `unit` | That the agent has run here, and with which factory key |
